#!/usr/bin/python3
"""An Open that starts during Client.Close succeeds. Close then neither syncs nor closes that File, and fails, and its image stays in use.

Steps: a Go program writes vm1, and calls Client.Close while its connection to the unit is stalled. Meanwhile it opens vm2 and writes it. The stall ends.
Expected: that Open fails, or Close saves the write and closes the File; Close succeeds, and vm2 can be deleted. --control opens and writes vm2 before the Close.
"""
import subprocess
from pathlib import Path

from cluster import Cluster
from go_client import run_main

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"sync"
	"time"

	"github.com/fencefs/fencefs/client"
)

// stall delays the writes of each gatedConn while it is locked.
var stall sync.RWMutex

type gatedConn struct{ net.Conn }

func (c gatedConn) Write(data []byte) (int, error) {
	stall.RLock()
	defer stall.RUnlock()
	return c.Conn.Write(data)
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	ctx := context.Background()
	tlsConfig, err := client.LoadTLSConfig(os.Args[1])
	requireSuccess(err)
	host, err := client.Dial(ctx, client.Config{Servers: os.Args[2:3], TLS: tlsConfig, HoldTimeout: time.Hour,
		DialUnit: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return gatedConn{conn}, err
		}})
	requireSuccess(err)
	writeImage := func(name string) error {
		file, err := host.Open(ctx, name, client.OpenOptions{})
		if err == nil {
			_, err = file.WriteAt([]byte("A"+string(make([]byte, 4095))), 0)
		}
		return err
	}
	requireSuccess(writeImage("vm1"))
	isControl, closed := os.Args[3] == "True", make(chan error)
	if isControl {
		fmt.Println("write:", writeImage("vm2"))
	}
	stall.Lock()
	time.AfterFunc(800*time.Millisecond, stall.Unlock)
	go func() { closed <- host.Close(ctx) }()
	if time.Sleep(200 * time.Millisecond); !isControl {
		fmt.Println("write:", writeImage("vm2"))
	}
	fmt.Println("close:", <-closed)
}
'''


def is_reproduced(is_control: bool) -> bool:
    with Cluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        for name in ("vm1", "vm2"):
            cluster.run_command("image", "create", name, "--size", "8MiB")
        source_path = Path(cluster.directory) / "main.go"
        source_path.write_text(SOURCE)
        output = subprocess.run(["go", "run", source_path, f"{cluster.directory}/host0/credentials.pem", cluster.nodes["server0"]["nfs_address"], str(is_control)],
                                check=True, stdout=subprocess.PIPE, text=True).stdout
        export_path = Path(cluster.directory) / "vm2.raw"
        cluster.run_command("image", "export", "vm2", str(export_path), "--allow-writes")
        is_lost = "write: <nil>" in output and export_path.read_bytes()[:1] != b"A"
        deletion = cluster.run_command("image", "delete", "vm2", check=False).strip()
        print(f"{output}a completed write is missing: {is_lost}\ndeletion: {deletion or 'ok'}")
        return is_lost or "close: <nil>" not in output or bool(deletion)


run_main(is_reproduced)
