// Command manpages writes a manual page for each fencefs command to the directory in its argument.
package main

import (
	"log"
	"os"

	"github.com/spf13/cobra/doc"

	"github.com/fencefs/fencefs/internal/cli"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: manpages OUTPUT_DIRECTORY")
	}
	root := cli.NewRootCommand()
	root.DisableAutoGenTag = true
	if err := doc.GenManTree(root, &doc.GenManHeader{Section: "1", Source: "fencefs", Manual: "fencefs manual"}, os.Args[1]); err != nil {
		log.Fatal(err)
	}
}
