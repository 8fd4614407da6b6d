package api_test

import (
	"context"
	"fmt"
	"log"

	"github.com/fencefs/fencefs/api"
)

func Example() {
	settings, err := api.LoadConfig("deployment/admin.toml")
	if err != nil {
		log.Fatal(err)
	}
	client, err := api.NewClient(settings)
	if err != nil {
		log.Fatal(err)
	}
	ctx := context.Background()

	// With the key, this succeeds again after a crash of this program.
	err = client.CreateImage(api.WithIdempotencyKey(ctx, "order-1234"), api.CreateImageRequest{Name: "acme-vm1", SizeBytes: 40 << 30})
	if api.GetErrorCode(err) == api.CodeAlreadyExists {
		log.Fatal("another request has created acme-vm1")
	} else if err != nil {
		log.Fatal(err)
	}

	for page := (api.ListImagesRequest{Prefix: "acme-", Limit: 500}); ; {
		images, err := client.ListImages(ctx, page)
		if err != nil {
			log.Fatal(err)
		}
		for _, image := range images {
			fmt.Println(image.Name, image.SizeBytes)
			page.After = image.Name
		}
		if len(images) < int(page.Limit) {
			break
		}
	}
}
