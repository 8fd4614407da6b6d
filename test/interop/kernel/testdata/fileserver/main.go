// Command fileserver runs in a guest. It connects to the test at the address in
// its argument and serves fileservice.Service on that connection.
package main

import (
	"log"
	"net"
	"net/rpc"
	"os"

	"github.com/fencefs/fencefs/test/interop/kernel/fileservice"
)

func main() {
	conn, err := net.Dial("tcp", os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	if err := rpc.Register(fileservice.Service{}); err != nil {
		log.Fatal(err)
	}
	rpc.ServeConn(conn)
}
