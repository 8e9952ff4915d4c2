package oncrpc

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"
)

const (
	protocolVersion = 2
	maxAuthBytes    = 400
	maxGroupCount   = 16
	maxMachineBytes = 255
)

// ErrMalformed is the cause of the end of a connection whose peer does not speak the protocol.
var ErrMalformed = errors.New("malformed RPC record")

// Decoder reads XDR values from Bytes, without copying them. After a short input each result is zero.
type Decoder struct {
	Bytes     []byte
	HasFailed bool
}

// Read implements io.Reader, for the generated XDR types.
func (d *Decoder) Read(destination []byte) (int, error) {
	if len(destination) > len(d.Bytes) {
		d.HasFailed = true
		return 0, ErrMalformed
	}
	return copy(destination, d.ReadFixed(len(destination))), nil
}

// ReadFixed returns the next byteCount bytes.
func (d *Decoder) ReadFixed(byteCount int) []byte {
	if d.HasFailed || byteCount > len(d.Bytes) {
		d.HasFailed, d.Bytes = true, nil
		return nil
	}
	value := d.Bytes[:byteCount:byteCount]
	d.Bytes = d.Bytes[byteCount:]
	return value
}

// ReadUint32 returns the next value.
func (d *Decoder) ReadUint32() uint32 {
	value := d.ReadFixed(4)
	if d.HasFailed {
		return 0
	}
	return binary.BigEndian.Uint32(value)
}

// ReadUint64 returns the next value.
func (d *Decoder) ReadUint64() uint64 { return uint64(d.ReadUint32())<<32 | uint64(d.ReadUint32()) }

// ReadOpaque returns the next value of variable length, and fails if that exceeds maxBytes.
func (d *Decoder) ReadOpaque(maxBytes uint32) []byte {
	length := d.ReadUint32()
	d.HasFailed = d.HasFailed || length > maxBytes
	value := d.ReadFixed(int(length))
	d.ReadFixed(-len(value) & 3)
	return value
}

// Credentials is what a caller claims about itself with AUTH_SYS.
type Credentials struct {
	MachineName []byte
	UID, GID    uint32
	GroupIDs    []uint32
}

// Call is a request. Its slices are valid until its handler returns.
type Call struct {
	Procedure uint32
	// Credentials is nil for AUTH_NONE.
	Credentials *Credentials
	Arguments   Decoder
	// RecordBytes is the size of the whole request.
	RecordBytes int
	charge      *charge
}

// parseCall decodes what follows the message type. If it refuses the call, it appends that answer and returns nil.
func (p *Program) parseCall(input Decoder, reply *Buffer) *Call {
	if input.ReadUint32() != protocolVersion {
		reply.AppendUint32(uint32(rpcv2.MSG_DENIED), uint32(rpcv2.RPC_MISMATCH), protocolVersion, protocolVersion)
		return nil
	}
	number, version, call := input.ReadUint32(), input.ReadUint32(), &Call{Procedure: input.ReadUint32()}
	flavor, body := rpcv2.AuthFlavor(input.ReadUint32()), input.ReadOpaque(maxAuthBytes)
	input.ReadUint32() // These flavors have no verifier.
	input.ReadOpaque(maxAuthBytes)
	if flavor == rpcv2.AUTH_SYS {
		call.Credentials = parseCredentials(Decoder{Bytes: body})
	}
	if input.HasFailed || call.Credentials == nil && flavor != rpcv2.AUTH_NONE {
		reply.AppendUint32(uint32(rpcv2.MSG_DENIED), uint32(rpcv2.AUTH_ERROR), uint32(rpcv2.AUTH_BADCRED))
		return nil
	}
	switch {
	case number != p.Number:
		appendAcceptance(reply, rpcv2.PROG_UNAVAIL)
	case version != p.Version:
		appendAcceptance(reply, rpcv2.PROG_MISMATCH)
		reply.AppendUint32(p.Version, p.Version)
	default:
		call.Arguments = input
		return call
	}
	return nil
}

func appendAcceptance(reply *Buffer, result rpcv2.AcceptStat) {
	reply.AppendUint32(uint32(rpcv2.MSG_ACCEPTED), uint32(rpcv2.AUTH_NONE), 0, uint32(result))
}

// parseCredentials returns nil if input is malformed.
func parseCredentials(input Decoder) *Credentials {
	input.ReadUint32() // the stamp
	parsed := &Credentials{MachineName: input.ReadOpaque(maxMachineBytes)}
	parsed.UID, parsed.GID = input.ReadUint32(), input.ReadUint32()
	groupCount := input.ReadUint32()
	for range min(groupCount, maxGroupCount) {
		parsed.GroupIDs = append(parsed.GroupIDs, input.ReadUint32())
	}
	if input.HasFailed || groupCount > maxGroupCount {
		return nil
	}
	return parsed
}

// EncodeSystemAuth returns the AUTH_SYS form of parameters.
func EncodeSystemAuth(parameters *rpcv2.AuthsysParms) rpcv2.OpaqueAuth {
	var body bytes.Buffer
	_, _ = parameters.WriteTo(&body) // A name or a group list that is too long gives a body that the peer refuses.
	return rpcv2.OpaqueAuth{Flavor: rpcv2.AUTH_SYS, Body: body.Bytes()}
}
