package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"

	"github.com/fencefs/fencefs/client"
)

func Example() {
	servers, credentialsPath, stopCluster := startExampleCluster()
	defer stopCluster()
	ctx := context.Background()

	tlsConfig, err := client.LoadTLSConfig(credentialsPath)
	check(err)
	host, err := client.Dial(ctx, client.Config{Servers: servers, TLS: tlsConfig})
	check(err)
	check(host.Create(ctx, "disk", client.CreateOptions{Size: 40 << 30}))
	image, err := host.Open(ctx, "disk", client.OpenOptions{})
	check(err)

	_, err = image.WriteAt([]byte("boot sector"), 0)
	check(err)
	check(image.Sync(ctx)) // The write now survives any crash.

	data := make([]byte, 4)
	_, err = image.ReadAt(data, 0)
	check(err)
	fmt.Printf("%s\n", data)
	check(host.Close(ctx))
	// Output: boot
}

// Eight writes and their sync reach the unit in one socket write.
func ExampleFile_Submit() {
	host, stopCluster := dialExampleCluster()
	defer stopCluster()
	image, err := host.Open(context.Background(), "disk", client.OpenOptions{})
	check(err)

	var pending sync.WaitGroup
	onComplete := func(request *client.Request, err error) {
		if request.Operation == client.OperationSync || err != nil {
			fmt.Println(request.Operation, err)
		}
		pending.Done()
	}
	var requests []*client.Request
	for index := range int64(8) {
		requests = append(requests, &client.Request{
			Operation: client.OperationWrite, Offset: index * 8192, Data: make([]byte, 4096), OnComplete: onComplete,
		})
	}
	requests = append(requests, &client.Request{Operation: client.OperationSync, OnComplete: onComplete})
	pending.Add(len(requests))
	image.Submit(requests...)
	pending.Wait()
	// Output: sync <nil>
}

// During a migration both sides have the image open. The destination's first write takes it.
func ExampleClient_Open_migration() {
	host, stopCluster := dialExampleCluster()
	defer stopCluster()
	ctx := context.Background()

	source, err := host.Open(ctx, "disk", client.OpenOptions{Guest: true})
	check(err)
	destination, err := host.Open(ctx, "disk", client.OpenOptions{Guest: true, Incoming: true})
	check(err)
	for _, image := range []*client.File{source, destination, source} {
		_, err := image.WriteAt(make([]byte, 4096), 0)
		fmt.Println("ownership lost:", errors.Is(err, client.ErrOwnershipLost))
	}
	// Output:
	// ownership lost: false
	// ownership lost: false
	// ownership lost: true
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
