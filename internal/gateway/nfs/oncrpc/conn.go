// Package oncrpc owns ONC RPC (RFC 5531) over TCP: records, call headers and credentials, each with a size limit.
// Either end of a connection can call the other, as the backchannel of NFSv4.1 requires.
package oncrpc

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"
)

const (
	// MaxConcurrentCalls bounds the handlers of one connection. Further calls wait in its socket.
	MaxConcurrentCalls = 80
	// writeTimeout frees the replies to a peer that has stopped reading.
	writeTimeout    = time.Minute
	readBufferBytes = 16 << 10
	// recordTimeout frees the budget of a record that its peer does not finish.
	recordTimeout = 30 * time.Second
	// lastingWorkerCount is the number of workers that stay while their connection is idle.
	lastingWorkerCount = 16
)

// Program is the service at one end of a connection.
type Program struct {
	Number, Version uint32
	// Budget is nil if only MaxConcurrentCalls limits the calls.
	Budget *Budget
	// Serve appends the results of call to reply. They are dropped unless it returns rpcv2.SUCCESS. If Serve is nil,
	// each call is refused as unauthorized.
	Serve func(call *Call, reply *Buffer) rpcv2.AcceptStat
}

// Conn is one end of a connection. It is safe for concurrent use.
type Conn struct {
	socket     net.Conn
	done       chan struct{}
	writeMutex sync.Mutex
	lastCallID atomic.Uint32
	// callCount is the number of received calls whose replies have not been sent.
	callCount atomic.Int32
	running   runningCalls
	// isAwaitingBudget is set while a call has arrived that the Budget does not admit yet.
	isAwaitingBudget atomic.Bool
	// replies maps the id of each call in progress to a channel with room for its reply.
	replies sync.Map
}

// NewConn returns a connection over socket, which works while Serve runs.
func NewConn(socket net.Conn) *Conn {
	return &Conn{socket: socket, done: make(chan struct{}), running: runningCalls{waiters: map[*Buffer][]chan struct{}{}}}
}

// IsClosed reports whether Serve has stopped reading.
func (c *Conn) IsClosed() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// IsAwaitingBudget reports whether the calls of the peer wait in the socket, because others have exhausted the Budget.
func (c *Conn) IsAwaitingBudget() bool { return c.isAwaitingBudget.Load() }

// Serve answers calls until a read fails. It then lets the running handlers reply, closes the socket and returns the
// cause.
func (c *Conn) Serve(program *Program) error {
	var workers sync.WaitGroup
	defer c.socket.Close()
	defer workers.Wait()
	defer close(c.done)
	calls, workerTokens := make(chan receivedCall), make(chan struct{}, MaxConcurrentCalls)
	defer close(calls)
	reader := bufio.NewReaderSize(c.socket, readBufferBytes)
	for {
		call, err := c.readCall(reader, program.Budget)
		if err != nil {
			return err
		}
		c.callCount.Add(1)
		c.running.addCall(call.record)
		select {
		case calls <- call:
			continue
		default:
		}
		select {
		case calls <- call:
		case workerTokens <- struct{}{}:
			// The first workers outlive their calls, because a new goroutine would have to grow its stack again.
			isLasting := len(workerTokens) <= lastingWorkerCount
			workers.Go(func() {
				defer func() { <-workerTokens }()
				for hasCall := true; hasCall; call, hasCall = receiveCall(calls, isLasting) {
					c.answerCall(program, &call)
				}
			})
		}
	}
}

// receivedCall is a record with its part of the budget.
type receivedCall struct {
	record *Buffer
	charge charge
}

func receiveCall(calls <-chan receivedCall, waits bool) (call receivedCall, hasCall bool) {
	if waits {
		call, hasCall = <-calls
		return call, hasCall
	}
	select {
	case call, hasCall = <-calls:
	default:
	}
	return call, hasCall
}

// readCall returns the next call, and delivers the replies that precede it.
func (c *Conn) readCall(reader *bufio.Reader, budget *Budget) (receivedCall, error) {
	for {
		received, err := c.readChargedRecord(reader, budget)
		if err != nil {
			return received, err
		}
		input := Decoder{Bytes: received.record.Bytes}
		callID, messageType := input.ReadUint32(), rpcv2.MsgType(input.ReadUint32())
		if !input.HasFailed && messageType == rpcv2.CALL {
			return received, nil
		}
		received.charge.release()
		if input.HasFailed || messageType != rpcv2.REPLY {
			return received, fmt.Errorf("%w: it is neither a call nor a reply", ErrMalformed)
		}
		waiter, isAwaited := c.replies.LoadAndDelete(callID)
		if isAwaited {
			waiter.(chan *Buffer) <- received.record
		}
	}
}

func (c *Conn) readChargedRecord(reader *bufio.Reader, budget *Budget) (received receivedCall, err error) {
	mark, err := reader.Peek(markBytes)
	if err != nil {
		return received, err
	}
	recordBytes := MaxRecordBytes // Further fragments can follow.
	if header := binary.BigEndian.Uint32(mark); header&lastFragmentFlag != 0 {
		recordBytes = int(header &^ lastFragmentFlag)
	}
	c.isAwaitingBudget.Store(true)
	received.charge = budget.chargeCall(recordBytes, c.callCount.Load() < freeCallCount)
	c.isAwaitingBudget.Store(false)
	if budget != nil && reader.Buffered() < markBytes+recordBytes {
		defer time.AfterFunc(recordTimeout, func() { c.socket.Close() }).Stop()
	}
	received.record = takeBuffer()
	err = ReadRecord(reader, received.record)
	if err != nil {
		received.charge.release()
	}
	return received, err
}

func (c *Conn) answerCall(program *Program, call *receivedCall) {
	defer call.charge.release()
	defer c.callCount.Add(-1)
	reply := takeBuffer()
	program.answerRecord(call.record.Bytes, reply, &call.charge)
	c.running.removeCall(call.record)
	call.record.release()
	c.sendRecord(reply)
}

// AnswerRecord appends room for a record mark to reply, and then the answer to the call in record.
func (p *Program) AnswerRecord(record []byte, reply *Buffer) { p.answerRecord(record, reply, nil) }

func (p *Program) answerRecord(record []byte, reply *Buffer, held *charge) {
	input := Decoder{Bytes: record}
	reply.AppendUint32(0, input.ReadUint32(), uint32(rpcv2.REPLY))
	input.ReadUint32() // the message type
	if p.Serve == nil {
		reply.AppendUint32(uint32(rpcv2.MSG_DENIED), uint32(rpcv2.AUTH_ERROR), uint32(rpcv2.AUTH_TOOWEAK))
		return
	}
	call := p.parseCall(input, reply)
	if call == nil {
		return
	}
	call.RecordBytes, call.charge = len(record), held
	headerEnd := len(reply.Bytes)
	appendAcceptance(reply, rpcv2.SUCCESS)
	result := p.Serve(call, reply)
	if result != rpcv2.SUCCESS {
		reply.Bytes = reply.Bytes[:headerEnd]
		appendAcceptance(reply, result)
	}
}

// sendRecord takes over record, which starts with room for its mark. A failure closes the connection.
func (c *Conn) sendRecord(record *Buffer) {
	defer record.release()
	record.SetUint32(0, lastFragmentFlag|uint32(len(record.Bytes)-markBytes))
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // If this fails, so does the write.
	_, err := c.socket.Write(record.Bytes)
	if err != nil {
		c.socket.Close()
	}
}

// Call sends one call with header and arguments, and decodes its reply into results.
func (c *Conn) Call(ctx context.Context, header rpcv2.CallBody, arguments io.WriterTo, results io.ReaderFrom) error {
	callID, record, received := c.lastCallID.Add(1), takeBuffer(), make(chan *Buffer, 1)
	header.Rpcvers = protocolVersion
	record.AppendUint32(0, callID, uint32(rpcv2.CALL))
	for _, part := range []io.WriterTo{&header, arguments} {
		_, err := part.WriteTo(record)
		if err != nil {
			return fmt.Errorf("encode a call of procedure %d: %w", header.Proc, err)
		}
	}
	c.replies.Store(callID, received)
	defer c.replies.Delete(callID)
	c.sendRecord(record)
	select {
	case reply := <-received:
		defer reply.release()
		return decodeReply(&Decoder{Bytes: reply.Bytes}, results)
	case <-c.done:
		return net.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

func decodeReply(input *Decoder, results io.ReaderFrom) error {
	input.ReadUint64() // the call id and the message type
	if rpcv2.ReplyStat(input.ReadUint32()) != rpcv2.MSG_ACCEPTED {
		return fmt.Errorf("the call was denied with reject_stat %d, detail %d", input.ReadUint32(), input.ReadUint32())
	}
	input.ReadUint32() // the flavor of the verifier
	input.ReadOpaque(maxAuthBytes)
	result := rpcv2.AcceptStat(input.ReadUint32())
	if result != rpcv2.SUCCESS {
		return fmt.Errorf("the call failed with accept_stat %d", result)
	}
	_, err := results.ReadFrom(input)
	return err
}
