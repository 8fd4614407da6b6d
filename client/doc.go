// Package client reads and writes the files of a fencefs cluster.
//
// File data goes straight to the storage units, under pNFS SCSI layouts that
// the servers grant. The client follows a server failover, answers recalls,
// rejoins after it has been fenced, and sends data through the server while it
// cannot reach a unit. None of that is visible to the caller except as delay:
// an outage blocks requests, and only lost ownership or lost data fails a File.
//
// A write completes once the client has a copy of it. It is durable, and
// visible to other hosts, once a later sync has completed.
//
// File.Submit is the asynchronous interface, and does not allocate. ReadAt,
// WriteAt, Sync and the other blocking methods are built on it. All methods
// are safe for concurrent use.
package client
