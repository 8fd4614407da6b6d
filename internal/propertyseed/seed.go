// Package propertyseed makes the property tests of a package that imports it repeatable.
// The option -rapid.seed still chooses another seed, and 0 a random one.
package propertyseed

import (
	"flag"

	_ "pgregory.net/rapid" // Defines the option.
)

func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}
