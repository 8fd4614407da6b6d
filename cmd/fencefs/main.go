// Command fencefs runs and administers a fencefs cluster.
package main

import (
	"os"

	"github.com/fencefs/fencefs/internal/cli"
)

func main() { os.Exit(cli.Main()) }
