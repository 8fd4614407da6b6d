package qemuargs

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestIsLiveChannel(t *testing.T) {
	for value, expected := range map[string]bool{
		"defer": true, "tcp:0:4444": true, "file:/save": false, "fd:3": false, "": false,
		"exec:cat /a,addr.transport=socket":                                      false,
		"channel-type=main,addr.transport=socket,addr.type=unix,addr.path=/a:b":  true,
		"channel-type=main,addr.transport=socket,addr.type=fd,addr.str=3":        false,
		"channel-type=main,addr.transport=file,addr.filename=/save":              false,
		`{"channel-type":"main","addr":{"transport":"socket","type":"inet"}}`:    true,
		`{"channel-type":"cpr","addr":{"transport":"socket","type":"unix"}}`:     false,
		`{"channel-type":"main","addr":{"transport":"exec","args":["cat","a"]}}`: false,
	} {
		if IsLiveChannel(value) != expected {
			t.Errorf("IsLiveChannel(%q) is %t", value, !expected)
		}
	}
}

func TestMayHaveManyRegions(t *testing.T) {
	const backend = " -object memory-backend-memfd,id=a"
	for commandLine, expected := range map[string]bool{
		"-m 4G" + strings.Repeat(backend, 4): false, "-m 4G" + strings.Repeat(backend, 5): true,
		"-m size=4G,slots=16,maxmem=64G": true, "-name maxmem=1 -m": false,
	} {
		if MayHaveManyRegions(strings.Fields(commandLine)) != expected {
			t.Errorf("MayHaveManyRegions(%q) is %t", commandLine, !expected)
		}
	}
}

func TestExportsHaveTheirOwnReconnectDelay(t *testing.T) {
	require.Equal(t, ListExports([]string{
		"driver=qcow2,file.driver=nbd,file.server.path=/a,file.reconnect-delay=600,backing.server.path=/b",
		`{"driver":"nbd","server":{"path":"/c"},"export":"vm","reconnect-delay":1000000}`,
		"driver=nbd,server.path=/d,reconnect-delay=0",
	}), []Export{
		{SocketPath: "/a", HasReconnectDelay: true}, {SocketPath: "/b", IsReadOnly: true},
		{Name: "vm", SocketPath: "/c", IsJSON: true, HasReconnectDelay: true}, {SocketPath: "/d"},
	})
}

func TestEverySpellingOfAReadOnlyNodeIsRecognized(t *testing.T) {
	const node = "driver=nbd,node-name=n,export=a,server.path=/a.sock"
	for arguments, expected := range map[string]bool{
		node:                     false,
		node + ",read-only=off":  false,
		node + ",read-only=true": true,
		node + ",read-only=yes":  true,
		node + ",readonly":       true,
		node + ",media=cdrom":    true,
		node + ",readonly=y":     true,
		"file.read-only=on,file.export=a,file.server.path=/a.sock":     true,
		"backing.read-only=on,file.export=a,file.server.path=/a.sock":  false,
		node + " driver=raw,node-name=r,file=n":                        false,
		node + " driver=raw,node-name=r,file=n,read-only=on":           true,
		node + " driver=qcow2,file=overlay,backing=n":                  true,
		node + " driver=raw,node-name=r,file=n driver=qcow2,backing=r": true,

		node + " virtio-blk,drive=n driver=qcow2,file=overlay,backing=n":     false,
		node + " driver=qcow2,file=overlay,backing=n driver=raw,file=n":      false,
		node + " driver=qcow2,file=overlay,backing=n ide-cd,drive=n":         true,
		node + ` driver=qcow2,backing=n {"driver":"virtio-blk","drive":"n"}`: false,

		`{"driver":"nbd","export":"a","server":{"path":"/a.sock"}}`:        false,
		`{"read-only":true,"file":{"export":"a","server.path":"/a.sock"}}`: true,
	} {
		exports := ListExports(strings.Fields(arguments))
		if len(exports) != 1 || exports[0] != (Export{Name: "a", SocketPath: "/a.sock", IsReadOnly: expected, IsJSON: arguments[0] == '{'}) {
			t.Errorf("%s: the exports are %+v, expected one with isReadOnly %v", arguments, exports, expected)
		}
	}
}

func TestEverySpellingOfAPrivateMemfdIsRecognized(t *testing.T) {
	for backend, expected := range map[string]bool{
		"memory-backend-memfd,id=m":                         false,
		"memory-backend-memfd,id=m,share=on":                false,
		"memory-backend-memfd,id=m,share":                   false,
		"memory-backend-memfd,id=m,share=off":               true,
		"memory-backend-memfd,id=m,noshare":                 true,
		"share=no,qom-type=memory-backend-memfd":            true,
		"memory-backend-ram,id=m,share=off":                 false,
		`{"qom-type":"memory-backend-memfd","share":true}`:  false,
		`{"qom-type":"memory-backend-memfd","share":false}`: true,
	} {
		if actual := HasPrivateMemfd([]string{"kvm", "-object", "memory-backend-memfd,id=first", "--object", backend}); actual != expected {
			t.Errorf("%s: HasPrivateMemfd returned %t, expected %t", backend, actual, expected)
		}
	}
}
