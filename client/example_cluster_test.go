package client_test

import (
	"context"
	"log"
	"os"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// exampleReporter is as much of a test as building the binary needs.
type exampleReporter struct{ testing.TB }

func (exampleReporter) Helper()                {}
func (exampleReporter) Fatal(arguments ...any) { log.Panic(arguments...) }

// startExampleCluster starts one server and one unit, as `fencefs up` would.
func startExampleCluster() (servers []string, credentialsPath string, stop func()) {
	directory, err := os.MkdirTemp("", "fencefs-example")
	check(err)
	cluster, err := localcluster.Open(localcluster.Options{
		Directory: directory, Binary: testcluster.BuildBinary(exampleReporter{}), ServerCount: 1, UnitCount: 1, UnitSize: config.GiB,
	})
	check(err)
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.Timeout)
	defer cancel()
	check(cluster.Start(ctx))
	credentialsPath, err = cluster.IssueHostCredentials("example")
	check(err)
	return cluster.AdminConfig.NFSAddresses, credentialsPath, func() {
		check(cluster.Destroy())
		check(os.RemoveAll(directory))
	}
}

// dialExampleCluster returns a client of a new cluster that has the image "disk".
func dialExampleCluster() (host *client.Client, stop func()) {
	servers, credentialsPath, stopCluster := startExampleCluster()
	tlsConfig, err := client.LoadTLSConfig(credentialsPath)
	check(err)
	ctx := context.Background()
	host, err = client.Dial(ctx, client.Config{Servers: servers, TLS: tlsConfig})
	check(err)
	check(host.Create(ctx, "disk", client.CreateOptions{Size: 40 << 30}))
	return host, func() {
		check(host.Close(ctx))
		stopCluster()
	}
}
