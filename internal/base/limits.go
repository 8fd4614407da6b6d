package base

// Limits bound the rate of an image's guest on each host. A field of 0 is no limit.
type Limits struct {
	IOPS           uint64 `json:"iops"`
	BytesPerSecond uint64 `json:"bytes_per_second"`
}

// Load is a long-term mean rate of requests per second, in which each LoadRequestSize bytes transferred count as one more request.
type Load uint64

// LoadRequestSize is the transfer that costs a unit about as much as a request does.
const LoadRequestSize = 32 << 10

// MaxLoad bounds one host's report, so that sums cannot overflow.
const MaxLoad Load = 1 << 24

// NegligibleLoad is a load that no unit notices. Smaller differences between units do not affect placement.
const NegligibleLoad Load = 1000
