package base

// RetentionID identifies a native client together with the successors that replay its retained writes.
// Clients with different ones are different writers, even if they use the same names. 0 is unknown.
type RetentionID uint64
