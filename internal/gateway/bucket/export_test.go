package bucket

// SetCapabilities replaces the result of Probe.
func (c *Client) SetCapabilities(capabilities Capabilities) { c.capabilities.Store(&capabilities) }
