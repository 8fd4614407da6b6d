package units

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
)

func TestParseUnitURL(t *testing.T) {
	for url, expected := range map[string]string{
		"iscsi://san/iqn.a:b/0":               "san:3260 iqn.a:b 0  ",
		"iscsi://192.0.2.1:99/iqn.a:b/12":     "192.0.2.1:99 iqn.a:b 12  ",
		"iscsi://[fe80::1%eth0]/iqn.a:b/1":    "[fe80::1%eth0]:3260 iqn.a:b 1  ",
		"iscsi://user%s3cret@[::1]/iqn.a:b/1": "[::1]:3260 iqn.a:b 1 user s3cret",
	} {
		unit, err := ParseUnitURL(url)
		require.NoError(t, err)
		if parsed := fmt.Sprintf("%s %s %d %s %s", unit.GetPrimary().Portal, unit.TargetName, unit.LUN, unit.CHAPUser, unit.CHAPSecret); parsed != expected {
			t.Errorf("%s gave %q, expected %q", url, parsed, expected)
		}
	}
	for _, url := range []string{"", "http://san/iqn.a/0", "iscsi://san/iqn.a", "iscsi://user%s3cret@san/iqn.a/x",
		"iscsi://user%s3cret/iqn.a/0", "iscsi://user%s3cret:3260/iqn.a/0", "iscsi://[user%s3cret]/iqn.a/0", "iscsi://san/user%s3cret@iqn.a/0"} {
		if _, err := ParseUnitURL(url); !errors.Is(err, metadata.ErrInvalid) || strings.Contains(err.Error(), "s3cret") {
			t.Errorf("%q gave %v, expected ErrInvalid without the secret", url, err)
		}
	}
}

func TestSecretMayContainPunctuation(t *testing.T) {
	const secret = "P@ss/w%rd:1"
	unit, err := ParseUnitURL("iscsi://user%" + secret + "@192.0.2.1/target/0")
	if err != nil || unit.CHAPSecret != secret || unit.Replicas[0].Portal != "192.0.2.1:3260" {
		t.Fatalf("got %+v and error %v, expected secret %q", unit, err, secret)
	}
}
