package client

// SimulateReboot gives c another boot id than its predecessor had. It must precede the first Open.
func SimulateReboot(c *Client) { c.bootID[0] ^= 1 }
