// Command hopprobe measures what the links and disks of separate machines allow a mirrored unit, with no protocol, checksum or cipher.
//
// A request stands for eight writes of 4 KiB and their sync. A primary forwards it to its secondary, on a connection for
// each of its own, and replies once both have appended it to a file and synced that.
//
//	hopprobe -listen :7600 -file FILE                            # secondary
//	hopprobe -listen :7600 -file FILE -secondary SECONDARY:7600  # primary
//	hopprobe -primaries PRIMARY:7600,... -rate 50000             # each load machine
package main

import (
	"encoding/json"
	"flag"
	"log"
	"net"
	"os"
	"strings"
	"time"
)

const (
	writesPerRequest = 8
	requestSize      = writesPerRequest * 4096
	// replySize is the prefix of a request that its reply echoes.
	replySize = 8
)

func main() {
	listenAddress := flag.String("listen", "", "serve requests on this address")
	filePath := flag.String("file", "", "file that a server appends to")
	secondaryAddress := flag.String("secondary", "", "address to which a server forwards")
	primaryAddresses := flag.String("primaries", "", "comma-separated addresses that receive the load")
	var settings loadSettings
	flag.IntVar(&settings.connectionCount, "connections", 4, "connections to each primary")
	flag.IntVar(&settings.queueDepth, "depth", 8, "outstanding requests on each connection")
	flag.Float64Var(&settings.writesPerSecond, "rate", 0, "offered writes per second, spread evenly; 0 is a closed loop")
	flag.DurationVar(&settings.warmup, "warmup", 2*time.Second, "unmeasured time")
	flag.DurationVar(&settings.duration, "duration", 10*time.Second, "measured time")
	flag.Parse()
	if *listenAddress != "" {
		listener, err := net.Listen("tcp", *listenAddress)
		if err == nil {
			err = serveRequests(listener, *filePath, *secondaryAddress)
		}
		log.Fatal(err)
	}
	result, err := runLoad(strings.Split(*primaryAddresses, ","), settings)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err != nil {
		log.Fatal(err)
	}
}
