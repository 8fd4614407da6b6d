package metadata

// MaxAdminRequestCount is the number of idempotency keys that the state keeps. It drops the oldest.
const MaxAdminRequestCount = 1 << 16

// AdminRequest identifies a request of the admin API that has an idempotency key. The command with which that request
// takes effect has it in its Header, so the record is atomic with the effect. A command that fails records nothing.
type AdminRequest struct {
	// Key is a hash of the idempotency key.
	Key string
	// Digest is a hash of the operation and its arguments.
	Digest uint64
}

// FindAdminRequest returns the request that has taken effect with key.
func (s *State) FindAdminRequest(key string) (AdminRequest, bool) {
	digest, found := s.adminRequests.Get(key)
	return AdminRequest{key, digest}, found
}

func (s *State) recordAdminRequest(request AdminRequest) {
	if _, isRecorded := s.adminRequests.Get(request.Key); isRecorded || request.Key == "" {
		return
	}
	s.last.AdminRequest++
	s.adminRequests.Set(request.Key, request.Digest)
	s.adminRequestKeys.Set(s.last.AdminRequest, request.Key)
	if s.last.AdminRequest > MaxAdminRequestCount {
		oldestNumber := s.last.AdminRequest - MaxAdminRequestCount
		oldestKey, _ := s.adminRequestKeys.Get(oldestNumber)
		s.adminRequests.Delete(oldestKey)
		s.adminRequestKeys.Delete(oldestNumber)
	}
}
