package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/fencefs/fencefs/internal/require"
)

const serverText = `name = "server0"
data_directory = "data"
runtime_directory = "/run/fencefs/server0"
credentials_file = "credentials.pem"
secret_file = "cluster.secret"
nfs_address = ":2049"
raft_address = ":7401"
admin_address = ":7402"
lease_time = "20s"

[[peer]]
name = "server0"
nfs_address = "a:2049"
raft_address = "a:7401"
admin_address = "a:7402"
`

func loadServerText(t *testing.T, directory, text string) (Server, error) {
	t.Helper()
	path := filepath.Join(directory, "config.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	server := NewServer()
	err := Load(path, &server)
	return server, err
}

func TestLoadKeepsDefaultsAndResolvesPaths(t *testing.T) {
	directory := t.TempDir()
	server, err := loadServerText(t, directory, serverText)
	require.NoError(t, err)
	if server.LeaseTime.Duration != 20*time.Second || server.RecallTimeout != NewServer().RecallTimeout {
		t.Errorf("lease_time = %v, recall_timeout = %v", server.LeaseTime, server.RecallTimeout)
	}
	if server.DataDirectory != filepath.Join(directory, "data") || server.RuntimeDirectory != "/run/fencefs/server0" {
		t.Errorf("data_directory = %q, runtime_directory = %q", server.DataDirectory, server.RuntimeDirectory)
	}
}

func TestLoadAcceptsWindowsEncodings(t *testing.T) {
	directory := t.TempDir()
	expected, _ := loadServerText(t, directory, serverText)
	crlf := strings.ReplaceAll(serverText, "\n", "\r\n")
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	for name, text := range map[string]string{"CRLF": crlf, "UTF-8 BOM": "\ufeff" + crlf, "UTF-16 BOM": utf16} {
		if server, err := loadServerText(t, directory, text); err != nil || !reflect.DeepEqual(server, expected) {
			t.Errorf("%s: loaded %+v, %v; expected %+v", name, server, err, expected)
		}
	}
}

func TestLoadErrorsNameCauseAndFix(t *testing.T) {
	for _, test := range []struct{ old, replacement, cause, fix string }{
		{"lease_time", "lease_tme", `line 9: unknown key "lease_tme"`, "lease_time"},
		{`nfs_address = "a`, `nfs = "a`, `line 13: unknown key "nfs"`, "use one of admin_address, name, nfs_address, raft_address"},
		{`"20s"`, `20`, `invalid duration "20"`, `"10s"`},
		{`"20s"`, `20s`, "line 9", "quotes"},
		{`"20s"`, `"1s"`, "out of order", "recall_timeout (2s) <= lease_time (1s)"},
		{`lease_time = "20s"`, `recall_timeout = "100ms"`, "would fence live hosts", "at least 800ms"},
		{`":2049"`, `"2049"`, `nfs_address = "2049"`, "HOST:PORT"},
		{`":2049"`, `2049`, "line 6", "quotes"},
		{`data_directory = "data"`, ``, "data_directory is missing", "set it"},
		{`"server0"`, `"Server 0"`, `name = "Server 0"`, "lowercase"},
		{`"server0"`, `"server9"`, `no [[peer]] is named "server9"`, "list this server"},
	} {
		_, err := loadServerText(t, t.TempDir(), strings.Replace(serverText, test.old, test.replacement, 1))
		if err == nil {
			t.Errorf("replacing %s with %s gave no error", test.old, test.replacement)
		} else if text := err.Error(); !strings.Contains(text, test.cause) || !strings.Contains(text, test.fix) || strings.Contains(text, "\n") {
			t.Errorf("error is %q, expected one line with %q and %q", text, test.cause, test.fix)
		}
	}
}
