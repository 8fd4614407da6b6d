// Package faults checks the promises of docs/guarantees.md on clusters of real processes while they fail.
package faults
