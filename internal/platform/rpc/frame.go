package rpc

import (
	"encoding/binary"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// MaxMessageBytes limits the encoding of one request or response.
	MaxMessageBytes = 64 << 20

	headerBytes = 12
)

type frameKind uint8

const (
	kindHello frameKind = iota + 1 // the first frame of each end; the method field holds version.Cluster
	kindRequest
	kindResponse
	kindError
	kindCancel
	kindStream // replaces the client's kindHello; raw bytes follow the server's reply
	kindPing
	kindPong
	kindClock // the call id field holds the sender's boot clock in milliseconds
)

// frameHeader is sent big-endian: payload length (4 bytes), kind (1), reserved (1), method (2),
// call id (4).
type frameHeader struct {
	length int
	kind   frameKind
	method MethodID
	callID uint32
}

// appendFrame appends a frame to buffer. message may be nil.
func appendFrame(buffer []byte, header frameHeader, message wire.Message) []byte {
	start := len(buffer)
	buffer = append(buffer, 0, 0, 0, 0, byte(header.kind), 0)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(header.method))
	buffer = binary.BigEndian.AppendUint32(buffer, header.callID)
	if message != nil {
		buffer = wire.Append(buffer, message)
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-headerBytes))
	return buffer
}

func parseHeader(data *[headerBytes]byte) frameHeader {
	return frameHeader{
		length: int(binary.BigEndian.Uint32(data[:])),
		kind:   frameKind(data[4]),
		method: MethodID(binary.BigEndian.Uint16(data[6:])),
		callID: binary.BigEndian.Uint32(data[8:]),
	}
}

// peerLimits bounds the resources that one peer can hold in this process.
type peerLimits struct {
	messageBytes int
	// valueCount limits the MessagePack values of one message; 0 trusts the peer's encoding.
	valueCount int
	// callCount and callBytes limit the requests that are being served.
	callCount int
	callBytes int
}

func getPeerLimits(role pki.Role) peerLimits {
	if role == pki.RoleNode {
		return peerLimits{messageBytes: MaxMessageBytes, callCount: 1 << 16, callBytes: 512 << 20}
	}
	if role == pki.RoleAnonymous {
		return peerLimits{messageBytes: 4096, valueCount: 64, callCount: 1, callBytes: 4096}
	}
	return peerLimits{messageBytes: 16 << 20, valueCount: 1 << 20, callCount: 1024, callBytes: 128 << 20}
}

// validatePayload checks that payload is one MessagePack value made of at most limit values.
// Generated decoders allocate from array headers, so they must not see unchecked input.
func validatePayload(payload []byte, limit int) error {
	for visited, total := 0, 1; visited < total; visited++ {
		var length uint32
		var err error
		switch msgp.NextType(payload) {
		case msgp.ArrayType:
			length, payload, err = msgp.ReadArrayHeaderBytes(payload)
			total += int(length)
		case msgp.MapType:
			length, payload, err = msgp.ReadMapHeaderBytes(payload)
			total += 2 * int(length)
		default:
			payload, err = msgp.Skip(payload)
		}
		if err != nil {
			return err
		}
		if total > limit {
			return fmt.Errorf("the message has more than %d values", limit)
		}
	}
	if len(payload) > 0 {
		return fmt.Errorf("%d bytes follow the message", len(payload))
	}
	return nil
}
