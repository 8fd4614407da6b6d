package metadata

const causeSecondMachine = "refused a second machine under this name"

// ReportSecondMachine logs the event that a machine was refused because another answers under the name Host.
type ReportSecondMachine struct {
	Host string
}

func (c ReportSecondMachine) apply(s *State) (None, error) { //nolint:unparam // Command requires this signature.
	_, err := s.GetHost(c.Host)
	if err == nil {
		s.logEvent(Event{Kind: EventHost, Subject: c.Host, Cause: causeSecondMachine})
	}
	return None{}, err
}

// GetSecondMachineTime returns the time of the last retained event of ReportSecondMachine for host, or 0.
func (s *State) GetSecondMachineTime(host string) (lastTime Timestamp) {
	for _, event := range s.events.All() {
		if event.Subject == host && event.Cause == causeSecondMachine {
			lastTime = event.Time
		}
	}
	return lastTime
}
