package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const maxReservationAttempts = 5

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// generateLoopbackIP returns the IP on which the nodes of a new cluster listen. Their addresses
// are part of the replicated membership, so the ports must still be free after the cluster has
// been stopped. On 127.0.0.1 any outgoing connection could have taken one.
func generateLoopbackIP() netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](254), rand.N[byte](255), 1 + rand.N[byte](254)})
}

// ReserveAddress returns an address on 127.0.0.1 that the kernel assigns to no other socket until
// Stop. It is the address that name had in the previous run, if that is free.
func (c *Cluster) ReserveAddress(name string) (string, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	address, err := c.reservePort(name, localhost)
	// Another cluster can lock a port between its assignment by the kernel and lockAddress.
	for attempt := 0; err != nil && attempt < maxReservationAttempts; attempt++ {
		delete(c.state.Ports, name)
		address, err = c.reservePort(name, localhost)
	}
	return address, err
}

// reserveNodeAddress waits for the port: after `dev` was killed, its nodes may still be exiting.
func (c *Cluster) reserveNodeAddress(name string) (string, error) {
	for deadline := time.Now().Add(stopTimeout); ; time.Sleep(pollInterval) {
		address, err := c.reservePort(name, c.state.NodeIP)
		if !errors.Is(err, unix.EADDRINUSE) || time.Now().After(deadline) {
			return address, err
		}
	}
}

// reservePort binds a socket with SO_REUSEADDR and never listens on it. Linux then excludes the
// port from automatic assignment, while a child process can listen on it, exit and listen again.
func (c *Cluster) reservePort(name string, ip netip.Addr) (_ string, err error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", fmt.Errorf("create a socket for %s: %w", name, err)
	}
	defer func() {
		if err != nil {
			unix.Close(socket)
		}
	}()
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return "", fmt.Errorf("set SO_REUSEADDR for %s: %w", name, err)
	}
	if err := unix.Bind(socket, &unix.SockaddrInet4{Addr: ip.As4(), Port: c.state.Ports[name]}); err != nil {
		return "", fmt.Errorf("bind %s:%d for %s: %w", ip, c.state.Ports[name], name, err)
	}
	bound, err := unix.Getsockname(socket)
	if err != nil {
		return "", fmt.Errorf("get the port of %s: %w", name, err)
	}
	port := bound.(*unix.SockaddrInet4).Port
	address := fmt.Sprintf("%s:%d", ip, port)
	lock, err := lockAddress(address)
	if err != nil {
		return "", fmt.Errorf("reserve %s for %s: %w", address, name, err)
	}
	c.reservedSockets = append(c.reservedSockets, socket, lock)
	c.state.Ports[name] = port
	return address, nil
}

// lockAddress returns an abstract Unix socket that is named after address, or EADDRINUSE. SO_REUSEADDR alone would
// let a cluster bind the port of its previous run while another cluster has reserved it.
func lockAddress(address string) (int, error) {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	if err := unix.Bind(socket, &unix.SockaddrUnix{Name: "@duplexfs-dev/" + address}); err != nil {
		unix.Close(socket)
		return 0, err
	}
	return socket, nil
}
