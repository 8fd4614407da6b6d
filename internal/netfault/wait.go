package netfault

// Wait blocks while g, which may be nil, is held and done is open. A data path
// that calls it after each read and before each write needs no wrapped connection.
func (g *Gate) Wait(done <-chan struct{}) {
	if g != nil {
		g.waitForRelease(done)
	}
}
