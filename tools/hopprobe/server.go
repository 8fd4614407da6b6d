package main

import (
	"context"
	"io"
	"log"
	"net"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	maxBatchCount = 256
	fileSize      = 1 << 30
)

type request struct {
	data    [requestSize]byte
	isSaved chan struct{}
}

var requestPool = sync.Pool{New: func() any { return &request{isSaved: make(chan struct{}, 1)} }}

func serveRequests(listener net.Listener, filePath, secondaryAddress string) error {
	file, err := os.OpenFile(filePath, os.O_WRONLY|os.O_CREATE|unix.O_DIRECT|unix.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	unsaved := make(chan *request, maxBatchCount)
	go func() { log.Fatal(saveBatches(file, unsaved)) }()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			log.Print(conn.RemoteAddr(), ": ", serveConnection(conn, secondaryAddress, unsaved))
		}()
	}
}

// saveBatches appends all waiting requests to the circular file with one synchronous write.
func saveBatches(file *os.File, unsaved <-chan *request) error {
	buffer, err := unix.Mmap(-1, 0, maxBatchCount*requestSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	for offset := 0; err == nil; {
		batch := []*request{<-unsaved}
		for range min(len(unsaved), maxBatchCount-1) {
			batch = append(batch, <-unsaved)
		}
		data := buffer[:0]
		for _, r := range batch {
			data = append(data, r.data[:]...)
		}
		if _, err = file.WriteAt(data, int64(offset)); err != nil {
			break
		}
		offset = (offset + len(data)) % fileSize
		for _, r := range batch {
			r.isSaved <- struct{}{}
		}
	}
	return err
}

func serveConnection(conn net.Conn, secondaryAddress string, unsaved chan<- *request) (err error) {
	var secondary net.Conn
	if secondaryAddress != "" {
		if secondary, err = net.Dial("tcp", secondaryAddress); err != nil {
			return err
		}
		defer secondary.Close()
	}
	unanswered := make(chan *request, maxBatchCount)
	group, ctx := errgroup.WithContext(context.Background())
	group.Go(func() error {
		defer close(unanswered)
		for {
			r := requestPool.Get().(*request)
			if _, err := io.ReadFull(conn, r.data[:]); err != nil {
				return err
			}
			unsaved <- r
			if secondary != nil {
				if _, err := secondary.Write(r.data[:]); err != nil {
					return err
				}
			}
			select {
			case unanswered <- r:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	group.Go(func() error {
		for r := range unanswered {
			<-r.isSaved
			if secondary != nil {
				if _, err := io.ReadFull(secondary, r.data[:replySize]); err != nil {
					return err
				}
			}
			if _, err := conn.Write(r.data[:replySize]); err != nil {
				return err
			}
			requestPool.Put(r)
		}
		return nil
	})
	return group.Wait()
}
