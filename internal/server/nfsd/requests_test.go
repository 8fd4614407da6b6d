package nfsd

import (
	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

const (
	shareRead  = nfsv4.OPEN4_SHARE_ACCESS_READ
	shareWrite = nfsv4.OPEN4_SHARE_ACCESS_WRITE
	shareBoth  = nfsv4.OPEN4_SHARE_ACCESS_BOTH
	// shareDirect is what Linux sends for O_RDWR with O_DIRECT.
	shareDirect = shareBoth | nfsv4.OPEN4_SHARE_ACCESS_WANT_NO_DELEG
)

func newExchangeID(owner string, flags uint32) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_EXCHANGE_ID{OpexchangeId: nfsv4.ExchangeId4args{
		EiaClientowner: nfsv4.ClientOwner4{CoOwnerid: []byte(owner)}, EiaFlags: flags, EiaStateProtect: &nfsv4.StateProtect4A_SP4_NONE{},
	}}
}

func newCreateSession(client uint64, configure func(*nfsv4.CreateSession4args)) nfsv4.NfsArgop4 {
	limits := nfsv4.ChannelAttrs4{
		CaMaxrequestsize: oncrpc.MaxRecordSize, CaMaxresponsesize: oncrpc.MaxRecordSize, CaMaxresponsesizeCached: 4096,
		CaMaxoperations: 16, CaMaxrequests: 4,
	}
	arguments := nfsv4.CreateSession4args{
		CsaClientid: client, CsaSequence: 1, CsaFlags: nfsv4.CREATE_SESSION4_FLAG_CONN_BACK_CHAN,
		CsaForeChanAttrs: limits, CsaBackChanAttrs: limits, CsaCbProgram: nfs.CallbackProgramNumber,
	}
	if configure != nil {
		configure(&arguments)
	}
	return &nfsv4.NfsArgop4_OP_CREATE_SESSION{OpcreateSession: arguments}
}

func newBindConnection(c *testClient, direction nfsv4.ChannelDirFromClient4) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_BIND_CONN_TO_SESSION{OpbindConnToSession: nfsv4.BindConnToSession4args{BctsaSessid: c.sequence.SaSessionid, BctsaDir: direction}}
}

func newDestroySession(c *testClient) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_DESTROY_SESSION{OpdestroySession: nfsv4.DestroySession4args{DsaSessionid: c.sequence.SaSessionid}}
}

// newAttribute returns a fattr4 with one attribute, whose encoding is words.
func newAttribute(number int, words ...uint32) nfsv4.Fattr4 {
	var values xdr.Encoder
	for _, word := range words {
		values.PutUint32(word)
	}
	return nfsv4.Fattr4{Attrmask: nfs.NewBitmap(number), AttrVals: values}
}

func newGetAttributes(requested nfs.Bitmap) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_GETATTR{Opgetattr: nfsv4.Getattr4args{AttrRequest: requested}}
}

func newSetAttribute(number int, words ...uint32) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_SETATTR{Opsetattr: nfsv4.Setattr4args{ObjAttributes: newAttribute(number, words...)}}
}

func newVerify(number int, words ...uint32) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_VERIFY{Opverify: nfsv4.Verify4args{ObjAttributes: newAttribute(number, words...)}}
}

func newLookup(name string) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_LOOKUP{Oplookup: nfsv4.Lookup4args{Objname: name}}
}

func newCreateDirectory(name string) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_CREATE{Opcreate: nfsv4.Create4args{Objtype: &nfsv4.Createtype4_NF4DIR{}, Objname: name}}
}

func newRemove(name string) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_REMOVE{Opremove: nfsv4.Remove4args{Target: name}}
}

func newReadDirectory(cookie uint64, maxCount uint32) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_READDIR{Opreaddir: nfsv4.Readdir4args{Cookie: cookie, Maxcount: maxCount, AttrRequest: nfs.NewBitmap(nfsv4.FATTR4_FILEID)}}
}

func newOpen(name string, access, deny uint32, how nfsv4.Createhow4) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_OPEN{Opopen: nfsv4.Open4args{
		ShareAccess: access, ShareDeny: deny, Openhow: &nfsv4.Openflag4_OPEN4_CREATE{How: how}, Claim: &nfsv4.OpenClaim4_CLAIM_NULL{File: name},
	}}
}

func newExclusiveCreation(verifier byte, attributes nfsv4.Fattr4) nfsv4.Createhow4 {
	return &nfsv4.Createhow4_EXCLUSIVE4_1{ChCreateboth: nfsv4.Creatverfattr{CvaVerf: [8]byte{verifier}, CvaAttrs: attributes}}
}

func newCreateSymlink(name, target string) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_CREATE{Opcreate: nfsv4.Create4args{Objtype: &nfsv4.Createtype4_NF4LNK{Linkdata: []byte(target)}, Objname: name}}
}

func newClose(id nfsv4.Stateid4) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_CLOSE{Opclose: nfsv4.Close4args{OpenStateid: id}}
}

func newWriteLock(open nfsv4.Stateid4, offset, length uint64) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_LOCK{Oplock: nfsv4.Lock4args{
		Locktype: nfsv4.WRITE_LT, Offset: offset, Length: length, Locker: &nfsv4.Locker4_TRUE{OpenOwner: nfsv4.OpenToLockOwner4{OpenStateid: open}},
	}}
}

func newRead(id nfsv4.Stateid4, offset uint64, count uint32) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_READ{Opread: nfsv4.Read4args{Stateid: id, Offset: offset, Count: count}}
}

func newWrite(id nfsv4.Stateid4, offset uint64, data string) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_WRITE{Opwrite: nfsv4.Write4args{Stateid: id, Offset: offset, Data: []byte(data)}}
}

// newLayoutGet asks for write access to the first block. configure may change the arguments.
func newLayoutGet(id nfsv4.Stateid4, configure func(*nfsv4.Layoutget4args)) nfsv4.NfsArgop4 {
	arguments := nfsv4.Layoutget4args{
		LogaLayoutType: nfs.LayoutTypeSCSI, LogaIomode: nfsv4.LAYOUTIOMODE4_RW, LogaLength: 4096, LogaMinlength: 4096, LogaStateid: id, LogaMaxcount: 4096,
	}
	if configure != nil {
		configure(&arguments)
	}
	return &nfsv4.NfsArgop4_OP_LAYOUTGET{Oplayoutget: arguments}
}

func newLayoutReturn(id nfsv4.Stateid4) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_LAYOUTRETURN{Oplayoutreturn: nfsv4.Layoutreturn4args{
		LoraLayoutType: nfs.LayoutTypeSCSI, LoraIomode: nfsv4.LAYOUTIOMODE4_ANY,
		LoraLayoutreturn: &nfsv4.Layoutreturn4_LAYOUTRETURN4_FILE{LrLayout: nfsv4.LayoutreturnFile4{LrfLength: nfsv4.NFS4_UINT64_MAX, LrfStateid: id}},
	}}
}

func newBulkReturn(scope nfsv4.LayoutreturnType4, isReclaim bool) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_LAYOUTRETURN{Oplayoutreturn: nfsv4.Layoutreturn4args{
		LoraReclaim: isReclaim, LoraLayoutType: nfs.LayoutTypeSCSI, LoraIomode: nfsv4.LAYOUTIOMODE4_ANY,
		LoraLayoutreturn: &nfsv4.Layoutreturn4_default{LrReturntype: scope},
	}}
}

func newLayoutCommit(id nfsv4.Stateid4) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_LAYOUTCOMMIT{Oplayoutcommit: nfsv4.Layoutcommit4args{
		LocaStateid: id, LocaLastWriteOffset: &nfsv4.Newoffset4_TRUE{NoOffset: 4095}, LocaTimeModify: &nfsv4.Newtime4_TRUE{},
		LocaLayoutupdate: nfsv4.Layoutupdate4{LouType: nfs.LayoutTypeSCSI, LouBody: nfs.EncodeLayoutUpdate(nil)},
	}}
}

func newGetDeviceInfo(device [16]byte, maxCount uint32) nfsv4.NfsArgop4 {
	return &nfsv4.NfsArgop4_OP_GETDEVICEINFO{Opgetdeviceinfo: nfsv4.Getdeviceinfo4args{
		GdiaDeviceId: device, GdiaLayoutType: nfs.LayoutTypeSCSI, GdiaMaxcount: maxCount, GdiaNotifyTypes: deviceNotifications,
	}}
}
