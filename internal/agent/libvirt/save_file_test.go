package libvirt

import (
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestDigestIdentifiesTheMemoryOfASave(t *testing.T) {
	const uuid = "11111111-2222-3333-4444-555555555555"
	path := filepath.Join(t.TempDir(), "save")
	computeDigest := func(definition, stream string) string {
		save, err := binary.Append(nil, binary.NativeEndian, saveHeader{DefinitionSize: saveHeaderSize})
		require.NoError(t, err)
		copy(save, saveMagic)
		paddedDefinition := make([]byte, saveHeaderSize)
		copy(paddedDefinition, "<uuid>"+uuid+"</uuid>"+definition)
		require.NoError(t, os.WriteFile(path, append(append(save, paddedDefinition...), stream...), 0o600))
		digest, err := computeSaveDigest(path, uuid)
		require.NoError(t, err)
		return digest
	}
	for _, memory := range []string{"", strings.Repeat("m", digestSize)} {
		digest := computeDigest("", memory+"state 1")
		if computeDigest("<edited/>", memory+"state 1") != digest {
			t.Errorf("with %d bytes of memory, the definition changes the digest", len(memory))
		}
		if computeDigest("", memory+"state 2") == digest || computeDigest("", "m"+memory+"state 1") == digest {
			t.Errorf("with %d bytes of memory, another stream has the same digest", len(memory))
		}
	}
	_, err := computeSaveDigest(path, strings.Replace(uuid, "1", "9", 1))
	require.ErrorIs(t, err, fs.ErrNotExist)
}
