package rpc

import "net/netip"

// GetAddresses returns the IP addresses of both ends. They are invalid for an in-process connection.
func (c *Conn) GetAddresses() (local, remote netip.Addr) {
	if c.IsLocal() {
		return local, remote
	}
	localEnd, _ := netip.ParseAddrPort(c.socket.LocalAddr().String())
	remoteEnd, _ := netip.ParseAddrPort(c.socket.RemoteAddr().String())
	return localEnd.Addr(), remoteEnd.Addr()
}
