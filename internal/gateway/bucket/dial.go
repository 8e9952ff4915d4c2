package bucket

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"time"
)

const dialTimeout = 3 * time.Second

// dialer opens connections to one address, directly or through the CONNECT tunnel of a proxy.
type dialer struct {
	address *url.URL
	proxy   *url.URL       // nil for a direct connection
	roots   *x509.CertPool // nil for those of the system
}

// newDialer takes the proxy and the certificate authorities from transport, which may be nil.
func newDialer(address *url.URL, transport *http.Transport) (d dialer, err error) {
	d.address = address
	if transport == nil {
		return d, nil
	}
	d.roots = transport.TLSClientConfig.RootCAs
	if d.proxy, err = transport.Proxy(&http.Request{URL: address}); d.proxy != nil {
		_, err = parseHTTPURL("the proxy of "+address.Host, d.proxy.Redacted())
	}
	return d, err
}

func formatHostPort(address *url.URL) string {
	if address.Scheme == "https" {
		return net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), "443"))
	}
	return net.JoinHostPort(address.Hostname(), cmp.Or(address.Port(), "80"))
}

type addressLookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

// dialAnyAddress tries a random address of a host that has several. A net.Dialer alone always takes the first, so that
// one server of the store would get all requests of a gateway.
func dialAnyAddress(ctx context.Context, hostPort string, lookupAddresses addressLookup) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(hostPort)
	addresses, _ := lookupAddresses(ctx, "ip", host) // The last attempt reports any error.
	if len(addresses) > 1 {
		isIPv4 := addresses[0].Unmap().Is4() // The resolver sorts a usable family first.
		addresses = slices.DeleteFunc(addresses, func(other netip.Addr) bool { return other.Unmap().Is4() != isIPv4 })
	}
	if len(addresses) > 1 {
		address := addresses[rand.IntN(len(addresses))].Unmap()
		randomDialer := net.Dialer{Timeout: dialTimeout / 2}
		stream, err := randomDialer.DialContext(ctx, "tcp", net.JoinHostPort(address.String(), port))
		if err == nil {
			return stream, nil
		}
	}
	return new(net.Dialer).DialContext(ctx, "tcp", hostPort)
}

func (d *dialer) dial(ctx context.Context) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := dialAnyAddress(ctx, formatHostPort(cmp.Or(d.proxy, d.address)), net.DefaultResolver.LookupNetIP)
	if err != nil {
		return nil, err
	}
	socket := &watchedSocket{TCPConn: plain.(*net.TCPConn)}
	var stream net.Conn = socket
	rawSocket, err := socket.SyscallConn()
	if err == nil { // Otherwise the kernel goes on sending a write after its timeout, or after the gateway's crash.
		err = socket.SetLinger(0)
	}
	if err == nil && d.proxy != nil {
		stream, err = d.openTunnel(ctx, stream)
	}
	if err == nil {
		stream, err = d.secureStream(ctx, stream, d.address)
	}
	if err != nil {
		plain.Close()
		return nil, err
	}
	reader := bufio.NewReaderSize(stream, 16<<10)
	return &connection{Conn: stream, socket: socket, rawSocket: rawSocket, reader: reader}, nil
}

// secureStream adds TLS if the scheme of peer asks for it.
func (d *dialer) secureStream(ctx context.Context, stream net.Conn, peer *url.URL) (net.Conn, error) {
	if peer.Scheme != "https" {
		return stream, nil
	}
	secured := tls.Client(stream, &tls.Config{ServerName: peer.Hostname(), RootCAs: d.roots})
	return secured, secured.HandshakeContext(ctx)
}

func (d *dialer) openTunnel(ctx context.Context, stream net.Conn) (net.Conn, error) {
	stream, err := d.secureStream(ctx, stream, d.proxy)
	if err != nil {
		return nil, err
	}
	target := formatHostPort(d.address)
	request := &http.Request{
		Method: http.MethodConnect, URL: &url.URL{Opaque: target}, Host: target, Header: http.Header{},
	}
	if user := d.proxy.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization",
			"Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	_ = stream.SetDeadline(time.Now().Add(dialTimeout)) // each exchange replaces it
	if err := request.Write(stream); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(stream), request)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("proxy %s answered CONNECT %s with %s", d.proxy.Host, target, response.Status)
	}
	return stream, err
}
