package target

import (
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/fencefs/fencefs/internal/iscsi"
)

const (
	portalGroupTag = "1"
	maxTime2Wait   = 3600 // §13.15
	protocolLevel  = 1    // §13.24
	// The range of every negotiated length (§13.12 to §13.14).
	minNegotiatedLength = 512
	maxNegotiatedLength = 1<<24 - 1
)

// parameters is the outcome of operational negotiation.
type parameters struct {
	maxSendLength  int // The initiator's MaxRecvDataSegmentLength.
	maxBurstLength int
	// firstBurstLength bounds a command's immediate data, if that is allowed.
	firstBurstLength int
	hasImmediateData bool
	digestSizes      digestSizes
	hasFlushReceipt  bool
}

var defaultParameters = parameters{
	maxSendLength: iscsi.MaxLoginDataLength, maxBurstLength: iscsi.DefaultMaxBurstLength,
	firstBurstLength: iscsi.DefaultFirstBurstLength, hasImmediateData: true,
}

func (p *parameters) getImmediateLength() int {
	if !p.hasImmediateData {
		return 0
	}
	return p.firstBurstLength
}

// fixedAnswers holds the keys for which this target's value decides the outcome
// whatever is offered. An empty value marks a key that needs no answer.
var fixedAnswers = map[string]string{
	"InitiatorName": "", "InitiatorAlias": "", "TargetName": "", "SessionType": "", "X#NodeArchitecture": "",
	"MaxConnections":      "1",
	"MaxOutstandingR2T":   "1",
	"InitialR2T":          "Yes",
	"DataPDUInOrder":      "Yes",
	"DataSequenceInOrder": "Yes",
	"DefaultTime2Retain":  "0",
	"ErrorRecoveryLevel":  "0",
	"TaskReporting":       "RFC3720",
	"IFMarker":            "No",
	"OFMarker":            "No",
	"IFMarkInt":           "Reject",
	"OFMarkInt":           "Reject",
}

// negotiate applies one offer (§13) and returns the answer, or "" if none is due.
func (p *parameters) negotiate(key, offer string) string {
	switch key {
	case "HeaderDigest":
		return selectDigest(offer, &p.digestSizes.header)
	case "DataDigest":
		return selectDigest(offer, &p.digestSizes.data)
	case "MaxBurstLength":
		return selectLength(offer, maxNegotiatedLength, &p.maxBurstLength)
	case "FirstBurstLength":
		return selectLength(offer, maxReceiveLength, &p.firstBurstLength)
	case "MaxRecvDataSegmentLength":
		selectLength(offer, maxNegotiatedLength, &p.maxSendLength)
		return ""
	case "ImmediateData":
		if offer != "Yes" && offer != "No" {
			return "Reject"
		}
		p.hasImmediateData = offer == "Yes"
		return offer
	case "DefaultTime2Wait":
		return selectMinimum(offer, maxTime2Wait)
	case "iSCSIProtocolLevel":
		return selectMinimum(offer, protocolLevel)
	}
	if answer, isKnown := fixedAnswers[key]; isKnown {
		return answer
	}
	return "NotUnderstood"
}

func selectDigest(offer string, digestSize *int) string {
	for name := range strings.SplitSeq(offer, ",") {
		switch name {
		case "CRC32C":
			*digestSize = crc32.Size
			return name
		case "None":
			return name
		}
	}
	return "Reject"
}

func selectLength(offer string, limit int, length *int) string {
	number, err := iscsi.ParseNumber(offer)
	if err != nil || number < minNegotiatedLength || number > maxNegotiatedLength {
		return "Reject"
	}
	*length = min(int(number), limit)
	return strconv.Itoa(*length)
}

func selectMinimum(offer string, limit uint64) string {
	number, err := iscsi.ParseNumber(offer)
	if err != nil {
		return "Reject"
	}
	return strconv.FormatUint(min(number, limit), 10)
}

func isKnownKey(key string) bool { return new(parameters).negotiate(key, "") != "NotUnderstood" }
