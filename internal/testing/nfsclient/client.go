// Package nfsclient speaks NFSv4.1 without a kernel, so that tests and benchmarks choose each request.
package nfsclient

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"

	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

// SlotCount is the number of requests that a Client can have in progress.
const SlotCount = 64

const (
	maxAttemptCount = 10
	retryDelay      = 100 * time.Millisecond
)

// Conn sends requests as one user. A copy with another user shares the connection.
type Conn struct {
	rpc    *oncrpc.Conn
	socket net.Conn
	header rpcv2.CallBody
	caller rpcv2.AuthsysParms
	// Implementation, unless "", is the name of the software that CreateSession states.
	Implementation string
}

// Dial connects as root.
func Dial(ctx context.Context, address string) (*Conn, error) {
	socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := Conn{rpc: oncrpc.NewConn(socket), socket: socket}
	go func() { _ = conn.rpc.Serve(&oncrpc.Program{}) }() // The calls report the end of the connection.
	return conn.WithMachineName("client"), nil
}

// WithUser returns a Conn whose user and group are uid.
func (c Conn) WithUser(uid uint32) *Conn {
	c.caller.Uid, c.caller.Gid = uid, uid
	c.header = rpcv2.CallBody{Prog: 100003, Vers: 4, Proc: 1, Cred: oncrpc.EncodeSystemAuth(&c.caller)}
	return &c
}

// WithMachineName returns a Conn that states name as that of its host.
func (c Conn) WithMachineName(name string) *Conn {
	c.caller.Machinename = name
	return c.WithUser(c.caller.Uid)
}

// Close ends the connection, and leaves the state of the client on the server.
func (c *Conn) Close() { c.socket.Close() }

// StatusError is the status of a request that has failed.
type StatusError nfsv4.Nfsstat4

func (e StatusError) Error() string { return nfsv4.Nfsstat4_name[nfsv4.Nfsstat4(e)] }

// Send sends operations as they are, and returns their results, also with a StatusError. Like a kernel, it repeats a
// request whose first operation the server has delayed.
func (c *Conn) Send(ctx context.Context, operations ...nfsv4.NfsArgop4) ([]nfsv4.NfsResop4, error) {
	for attemptCount := 1; ; attemptCount++ {
		results, err := c.SendEncoded(ctx, &nfsv4.Compound4args{Minorversion: 1, Argarray: operations})
		if !errors.Is(err, StatusError(nfsv4.NFS4ERR_DELAY)) || len(results) > 1 || attemptCount == maxAttemptCount {
			return results, err
		}
		time.Sleep(retryDelay)
	}
}

// SendEncoded is Send for arguments that need not be valid.
func (c *Conn) SendEncoded(ctx context.Context, arguments io.WriterTo) ([]nfsv4.NfsResop4, error) {
	var results nfsv4.Compound4res
	err := c.rpc.Call(ctx, c.header, arguments, &results)
	if err == nil && results.Status != nfsv4.NFS4_OK {
		err = StatusError(results.Status)
	}
	return results.Resarray, err
}

// Client is one session of one client. It is safe for concurrent use. It renews its lease only by its requests.
type Client struct {
	*Conn
	ID        uint64
	SessionID [16]byte
	// slots has the last SEQUENCE of each free slot.
	slots chan nfsv4.Sequence4args
}

// Connect returns a client with a random name.
func Connect(ctx context.Context, address string) (*Client, error) {
	conn, err := Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	client, err := conn.CreateSession(ctx, nfsv4.ClientOwner4{CoOwnerid: []byte(rand.Text())})
	if err == nil {
		_, err = client.Call(ctx, &nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
	}
	if err != nil {
		conn.Close()
	}
	return client, err
}

// CreateSession registers owner, and returns a session in which it can reclaim.
func (c *Conn) CreateSession(ctx context.Context, owner nfsv4.ClientOwner4) (*Client, error) {
	exchange := nfsv4.ExchangeId4args{EiaClientowner: owner, EiaStateProtect: &nfsv4.StateProtect4A_SP4_NONE{}}
	if c.Implementation != "" {
		exchange.EiaClientImplId = []nfsv4.NfsImplId4{{NiiName: c.Implementation}}
	}
	results, err := c.Send(ctx, &nfsv4.NfsArgop4_OP_EXCHANGE_ID{OpexchangeId: exchange})
	if err != nil {
		return nil, fmt.Errorf("EXCHANGE_ID: %w", err)
	}
	identity := results[0].(*nfsv4.NfsResop4_OP_EXCHANGE_ID).OpexchangeId.(*nfsv4.ExchangeId4res_NFS4_OK).EirResok4
	limits := nfsv4.ChannelAttrs4{
		CaMaxrequestsize: oncrpc.MaxRecordBytes, CaMaxresponsesize: oncrpc.MaxRecordBytes,
		CaMaxresponsesizeCached: 8192, CaMaxoperations: 32, CaMaxrequests: SlotCount,
	}
	results, err = c.Send(ctx, &nfsv4.NfsArgop4_OP_CREATE_SESSION{OpcreateSession: nfsv4.CreateSession4args{
		CsaClientid: identity.EirClientid, CsaSequence: identity.EirSequenceid,
		CsaForeChanAttrs: limits, CsaBackChanAttrs: limits,
	}})
	if err != nil {
		return nil, fmt.Errorf("CREATE_SESSION: %w", err)
	}
	result := results[0].(*nfsv4.NfsResop4_OP_CREATE_SESSION).OpcreateSession
	created := result.(*nfsv4.CreateSession4res_NFS4_OK).CsrResok4
	client := &Client{c, identity.EirClientid, created.CsrSessionid, make(chan nfsv4.Sequence4args, SlotCount)}
	for slotID := range min(created.CsrForeChanAttrs.CaMaxrequests, SlotCount) {
		client.slots <- nfsv4.Sequence4args{SaSessionid: client.SessionID, SaSlotid: slotID}
	}
	return client, nil
}

// WithUser returns a Client of the same session whose user and group are uid.
func (c Client) WithUser(uid uint32) *Client {
	c.Conn = c.Conn.WithUser(uid)
	return &c
}

// TakeSlot returns the SEQUENCE of a new request, whose slot the Client no longer uses.
func (c *Client) TakeSlot() *nfsv4.NfsArgop4_OP_SEQUENCE {
	sequence := <-c.slots
	sequence.SaSequenceid++
	return &nfsv4.NfsArgop4_OP_SEQUENCE{Opsequence: sequence}
}

// Call sends operations after a SEQUENCE, and returns their results.
func (c *Client) Call(ctx context.Context, operations ...nfsv4.NfsArgop4) ([]nfsv4.NfsResop4, error) {
	sequence := c.TakeSlot()
	results, err := c.Send(ctx, append([]nfsv4.NfsArgop4{sequence}, operations...)...)
	c.slots <- sequence.Opsequence
	return results[min(1, len(results)):], err
}
