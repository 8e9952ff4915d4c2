package main

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"duplexfs.dev/duplexfs/internal/machine"
	"duplexfs.dev/duplexfs/internal/pki"
	"duplexfs.dev/duplexfs/internal/rpc"
	"duplexfs.dev/duplexfs/internal/wire"
)

type message = machine.Envelope

var echoMethod = rpc.NewMethod[message, message](1, "echo")

// codec gives gRPC the encoding of the frame protocol, so that only the transports differ.
type codec struct{}

func (codec) Name() string                      { return "msgp" }
func (codec) Marshal(value any) ([]byte, error) { return wire.Encode(value.(wire.Message)), nil }
func (codec) Unmarshal(data []byte, value any) error {
	_, err := value.(wire.Message).UnmarshalMsg(data)
	return err
}

var service = grpc.ServiceDesc{
	ServiceName: "echo",
	Methods: []grpc.MethodDesc{{MethodName: "unary", Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := &message{}
		return request, decode(request)
	}}},
	Streams: []grpc.StreamDesc{{StreamName: "stream", ServerStreams: true, ClientStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
		var mutex sync.Mutex
		for {
			request := &message{}
			if err := stream.RecvMsg(request); err != nil {
				return err
			}
			go func() { // real handlers block, so they cannot run on the receiving goroutine
				mutex.Lock()
				defer mutex.Unlock()
				_ = stream.SendMsg(request)
			}()
		}
	}}},
}

func serveEcho(transport string, listener net.Listener, identity *pki.Credentials) {
	if transport == "frames" {
		server := &rpc.Server{TLS: identity.ServerConfig(), Mux: rpc.NewMux()}
		rpc.Handle(server.Mux, echoMethod, pki.RoleHost, func(_ context.Context, _ *rpc.Conn, request *message) (*message, error) { return request, nil })
		server.Serve(context.Background(), listener)
		return
	}
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(identity.ServerConfig())), grpc.ForceServerCodec(codec{}),
		grpc.StaticStreamWindowSize(32<<20), grpc.StaticConnWindowSize(32<<20))
	server.RegisterService(&service, nil)
	exitOnError(server.Serve(listener))
}

func dialEcho(transport, address string, identity *pki.Credentials) func(*message) (*message, error) {
	ctx := context.Background()
	if transport == "frames" {
		conn, err := rpc.Dial(ctx, address, identity, rpc.NewMux())
		exitOnError(err)
		return func(request *message) (*message, error) { return echoMethod.Call(ctx, conn, request) }
	}
	// Static windows turn off gRPC's bandwidth probes, which would add a ping to each call.
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(identity.ClientConfig())), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(codec{})), grpc.WithStaticStreamWindowSize(32<<20), grpc.WithStaticConnWindowSize(32<<20))
	exitOnError(err)
	if transport == "grpc-unary" {
		return func(request *message) (*message, error) {
			response := &message{}
			return response, conn.Invoke(ctx, "/echo/unary", request, response)
		}
	}
	stream, err := conn.NewStream(ctx, &service.Streams[0], "/echo/stream")
	exitOnError(err)
	var pending sync.Map
	var lastID atomic.Uint64
	var mutex sync.Mutex
	go func() {
		for {
			response := &message{}
			exitOnError(stream.RecvMsg(response))
			waiter, _ := pending.LoadAndDelete(response.Sequence)
			waiter.(chan *message) <- response
		}
	}()
	return func(request *message) (*message, error) {
		waiter := make(chan *message, 1)
		request.Sequence = lastID.Add(1)
		pending.Store(request.Sequence, waiter)
		mutex.Lock()
		err := stream.SendMsg(request)
		mutex.Unlock()
		if err != nil {
			return nil, err
		}
		return <-waiter, nil
	}
}
