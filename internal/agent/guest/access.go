package guest

// Access is the state of one open disk. States are stored: never renumber them.
//
//	Inherited, Unverified ──> Verified     the first rings pass
//	any ──> Refused                        they do not, or the source of a migration does not confirm its stop
type Access uint8

// The states of a disk.
const (
	// Verified serves requests.
	Verified Access = iota
	// Inherited has memory that is known to be current. Its first rings are those of the last stop, or new.
	Inherited
	// Unverified has saved memory. Its first rings must be those of the last stop.
	Unverified
	// Refused fails every request until its process exits.
	Refused
)

// The values of vhostuser.Fingerprint that identify no rings.
const (
	unknownFingerprint = iota
	initialFingerprint
)

// isIdentifying is false for new rings. They prove no boot, because a wake-up from a suspend to RAM resets the device and keeps the guest's caches.
func isIdentifying(fingerprint uint64) bool { return fingerprint > initialFingerprint }

func (a Access) getView() View {
	if a.MayMigrate() {
		return ViewCurrent
	}
	return ViewUnverified
}

// MayMigrate is false while a destination would admit new rings that this disk would not.
func (a Access) MayMigrate() bool { return a == Verified || a == Inherited }

// CheckRings returns the state in which rings with the fingerprint actual start after a stop with the fingerprint expected.
// A running QEMU gets other rings from a memory snapshot. Its refusal is final too, since a later reset would prove no boot.
func (a Access) CheckRings(actual, expected uint64) Access {
	isContinued := actual == expected && isIdentifying(expected)
	if a != Refused && isContinued || a.MayMigrate() && (actual == initialFingerprint || expected == unknownFingerprint) {
		return Verified
	}
	return Refused
}
