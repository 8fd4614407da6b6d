package kernel

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// runAsUser wraps script, which has no single quote, to run as user 1000 of group 100.
func runAsUser(script string) string {
	return fmt.Sprintf("/sbin/setpriv --reuid 1000 --regid 100 --clear-groups sh -c '%s'", script)
}

func testPermissions(h *linuxHost) {
	h.run(`mkdir -m 1777 /mnt/sticky; mkdir -m 755 /mnt/sticky/closed; mkdir -m 2777 /mnt/sticky/group; cd /mnt/sticky
		echo secret > private; chmod 600 private; echo text > team; chown 0:100 team; chmod 660 team
		echo code > setuid; chmod 4777 setuid; chgrp 77 group; mkdir -m 777 source target; mkdir source/foreign`)
	for script, expected := range map[string]string{
		"cat private 2>&1 | grep -o denied":                          "denied",
		"touch closed/file 2>&1 | grep -o denied":                    "denied",
		"rm -f private 2>&1 | grep -o permitted":                     "permitted",
		"chmod 666 private 2>&1 | grep -o permitted":                 "permitted",
		"touch mine; chown 0 mine 2>&1 | grep -o permitted":          "permitted",
		"echo more >> team; cat team":                                "text\nmore",
		"umask 027; touch own group/own; stat -c %u:%g:%a own */own": "1000:100:640\n1000:77:640",
		"echo more >> setuid; stat -c %a setuid":                     "777",

		"cd source; mv foreign renamed; mv renamed ../target 2>&1 | grep -o denied": "denied",
	} {
		h.expectOutput(expected, "cd /mnt/sticky; "+runAsUser(script))
	}
}

// testPrivilegeBits changes files that have the set-user-ID and set-group-ID bits.
// The expected modes are those of a local Linux file system.
func testPrivilegeBits(h *linuxHost) {
	const (
		writeDirectly = "dd if=/dev/zero of=file bs=4k count=1 oflag=direct conv=notrunc status=none"
		writeBuffered = "dd if=/dev/zero of=file bs=4k count=1 conv=notrunc,fsync status=none"
		allocate      = "/sbin/fallocate --length 4096 file"
		punchHole     = "/sbin/fallocate --punch-hole --length 4096 file"
	)
	h.run("mkdir -m 777 /mnt/privileged")
	for _, step := range []struct{ owner, mode, script, expected string }{
		{"0:0", "6777", runAsUser(writeDirectly), "777"},
		{"0:0", "6777", runAsUser(writeBuffered), "777"},
		{"0:0", "6777", writeDirectly, "6777"},
		{"0:0", "6666", runAsUser(allocate), "666"},
		{"0:0", "6766", runAsUser(punchHole), "766"},
		{"1000:100", "6644", runAsUser(writeDirectly), "2644"},
		{"1000:100", "6654", runAsUser(writeDirectly), "654"},
		{"1000:77", "6644", runAsUser("chgrp 100 file"), "644"},
		{"0:0", "6644", "chown 1 file", "2644"},
		{"0:0", "644", "rm file; mkfifo file; chmod 6555 file; chown 1 file", "555"},
	} {
		// The kernel holds a write layout when the bits are set.
		h.run("cd /mnt/privileged; rm -f file")
		file := h.openFile("privileged/file", unix.O_DIRECT)
		file.truncate(mebibyte)
		h.expectDirectIO(blockSize, func() { file.write(0, generateData(0, blockSize)) })
		h.expectOutput(step.expected, fmt.Sprintf("cd /mnt/privileged; chown %s file; chmod %s file; %s; stat -c %%a file", step.owner, step.mode, step.script))
		file.close()
	}
}
