#!/usr/bin/python3
"""The admin API's Go client replaces the bytes of a name that are not UTF-8 with U+FFFD.

Steps: a Go program calls CreateImage with the name "vm\\xff". It is built from the project's root, which must be the working directory.
Expected: the call fails, or the image has that name. --control passes a valid name.
"""
import subprocess
from pathlib import Path

from cluster import Cluster
from load import run_main

SOURCE = """
package main

import (
    "context"
    "fmt"
    "log"
    "os"

    "github.com/fencefs/fencefs/api"
)

func main() {
    settings, err := api.LoadConfig(os.Args[1])
    if err != nil {
        log.Fatal(err)
    }
    client, err := api.NewClient(settings)
    if err != nil {
        log.Fatal(err)
    }
    fmt.Println("CreateImage:", client.CreateImage(context.Background(), api.CreateImageRequest{Name: os.Args[2], SizeBytes: 1 << 20}))
}
"""


def main(is_control: bool) -> bool:
    name = "vm\u00ff".encode() if is_control else b"vm\xff"
    with Cluster("--servers=1", "--units=1", "--unit-size=256MiB", "--hosts=1") as cluster:
        source_path = Path(cluster.directory, "main.go")
        source_path.write_text(SOURCE)
        subprocess.run(["go", "run", source_path, cluster.admin_config, name], check=True)
        names = [image["name"].encode() for image in cluster.query_json("image", "list")]
        print("images:", names)
        return names not in ([], [name])


run_main(main)
