// Command fanout runs `fencefs bench`, and measures beside it what grows with hosts × units: the iSCSI sessions,
// the leader's CPU time, the duration of a fence, and the longest first write, which spans a failover of the leader.
//
//	go run ./tools/fanout bin/fencefs bench --workload curlew-times-ten --hosts-per-process 50 --unit-dir /dev/shm
//
// It takes about 9 s of the warm-up, and then probes until -probe-duration has passed.
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	parent := flag.String("dir", os.TempDir(), "directory in which the run creates its own")
	probeDuration := flag.Duration("probe-duration", 20*time.Second, "how long first writes are timed; it must end before the load does")
	delay := flag.Duration("delay", 0, "time between the start of the load and the first measurement")
	flag.Parse()
	if flag.NArg() < 2 {
		log.Fatal("usage: fanout [flags] FENCEFS bench [flags of bench]")
	}
	if err := runBenchmark(*parent, *delay, *probeDuration); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(parent string, delay, probeDuration time.Duration) error {
	directory, err := os.MkdirTemp(parent, "fanout-")
	if err != nil {
		return err
	}
	command := exec.Command(flag.Arg(0), append(flag.Args()[1:], "--dir", directory)...)
	command.Stdout = os.Stdout
	progress, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	var group errgroup.Group
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if fmt.Fprintln(os.Stderr, lines.Text()); strings.Contains(lines.Text(), " running for ") {
			paths, _ := filepath.Glob(filepath.Join(directory, "*")) // The pattern is valid, and the run has one directory.
			group.Go(func() error {
				time.Sleep(delay)
				return measureCluster(context.Background(), paths[0], probeDuration)
			})
		}
	}
	err = errors.Join(group.Wait(), command.Wait())
	_ = os.Remove(directory) // It is not empty if the run has kept its logs.
	return err
}
