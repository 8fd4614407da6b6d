package deployment

import (
	"fmt"
	"strings"
	"testing"
)

// describeNodes returns a node for each ADDRESS or ADDRESS/DOMAIN in locations.
func describeNodes(locations string) (nodes []Node) {
	for index, location := range strings.Fields(locations) {
		address, domain, _ := strings.Cut(location, "/")
		nodes = append(nodes, Node{Name: fmt.Sprint("n", index), Address: address, FailureDomain: domain})
	}
	return nodes
}

func TestListSharedDomains(t *testing.T) {
	for _, test := range []struct{ servers, replicas, expected string }{
		{"a b c", "a b", "[]"},
		{"a", "a", "[]"},
		{"a/x b/x c/y d/y e/z", "a/x b/y", "[]"},
		{"a b A.", "a b", "[address a holds a majority of the servers (n0, n2)]"},
		{"a/x b/x c/y d/y e/y", "a b", `[failure domain "y" holds a majority of the servers (n2, n3, n4)]`},
		{"a b c", "a/x b/x", `[failure domain "x" holds all replicas of unit u (n0, n1)]`},
		{"a b c", "192.0.2.1/x ::ffff:192.0.2.1/y", "[address 192.0.2.1 holds all replicas of unit u (n0, n1)]"},
	} {
		description := Description{Servers: describeNodes(test.servers), Units: []Unit{{Name: "u", Replicas: describeNodes(test.replicas)}}}
		if actual := fmt.Sprint(description.ListSharedDomains()); actual != test.expected {
			t.Errorf("servers %q and replicas %q gave %s, expected %s", test.servers, test.replicas, actual, test.expected)
		}
		description.IsSingleMachine = true
		if shared := description.ListSharedDomains(); len(shared) > 0 {
			t.Errorf("a single machine gave %v", shared)
		}
	}
}
