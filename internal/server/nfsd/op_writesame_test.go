package nfsd

import (
	"math"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
)

func TestWriteSameWritesOnlyZerosBelowTheSize(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	c.openFile(0)
	c.run(newLookup("file"), newSetAttribute(nfsv4.FATTR4_SIZE, 0, 100))
	expectStatus := func(expected nfsv4.Nfsstat4, blocks nfsv4.AppDataBlock4) nfsv4.Compound4res {
		return c.expect(expected, newLookup("file"), &nfsv4.NfsArgop4_OP_WRITE_SAME{OpwriteSame: nfsv4.WriteSame4args{WsaAdb: blocks}})
	}
	const none = math.MaxUint64
	expectStatus(nfsv4.NFS4ERR_NOTSUPP, nfsv4.AppDataBlock4{AdbBlockSize: 8, AdbBlockCount: 1})
	expectStatus(nfsv4.NFS4ERR_NOTSUPP, nfsv4.AppDataBlock4{AdbBlockSize: 8, AdbBlockCount: 1, AdbReloffBlocknum: none, AdbPattern: []byte{0, 1}})
	expectStatus(nfsv4.NFS4ERR_INVAL, nfsv4.AppDataBlock4{AdbBlockSize: 1<<32 + 1, AdbBlockCount: 1 << 32, AdbReloffBlocknum: none})
	reply := expectStatus(nfsv4.NFS4_OK, nfsv4.AppDataBlock4{AdbOffset: 40, AdbBlockSize: 512, AdbBlockCount: 2, AdbReloffBlocknum: none})
	result := getLastResult[*nfsv4.NfsResop4_OP_WRITE_SAME](reply).OpwriteSame.(*nfsv4.WriteSame4res_NFS4_OK)
	expectEqual(t, "byte count", result.Resok4.WrCount, 60)
}
