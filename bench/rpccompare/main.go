// Command rpccompare measures the CPU of an echo call between processes, over the frame protocol
// and over gRPC. It is a separate module, so that the product does not depend on gRPC.
package main

import (
	"bytes"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/pki"
)

var (
	transport    = flag.String("transport", "frames", "frames, grpc-stream or grpc-unary")
	clientCount  = flag.Int("clients", 1, "client processes")
	callerCount  = flag.Int("callers", 1, "goroutines per client")
	payloadBytes = flag.Int("bytes", 100, "payload of each request and response")
	pause        = flag.Duration("pause", 0, "sleep between the calls of a goroutine")
	duration     = flag.Duration("duration", 3*time.Second, "length of the run")
	address      = flag.String("address", "", "internal: run as a client of this server")
	directory    = flag.String("directory", "", "internal: the TLS directories")
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func getCPUTime() int64 {
	var usage syscall.Rusage
	exitOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

func loadCredentials(role pki.Role) *pki.Credentials {
	credentials, err := pki.LoadCredentials(filepath.Join(*directory, role.String()))
	exitOnError(err)
	return credentials
}

func runClient() {
	call := dialEcho(*transport, *address, loadCredentials(pki.RoleHost))
	_, err := call(&message{})
	exitOnError(err)
	var callCount atomic.Int64
	var group sync.WaitGroup
	start, startCPU := time.Now(), getCPUTime()
	for range *callerCount {
		group.Go(func() {
			payload := make([]byte, *payloadBytes)
			_, _ = rand.Read(payload)
			for ; time.Since(start) < *duration; time.Sleep(*pause) {
				response, err := call(&message{Payload: payload})
				if exitOnError(err); !bytes.Equal(response.Payload, payload) {
					log.Fatal("the response differs from the request")
				}
				callCount.Add(1)
			}
		})
	}
	group.Wait()
	fmt.Println(callCount.Load(), getCPUTime()-startCPU)
}

func main() {
	if flag.Parse(); *address != "" {
		runClient()
		return
	}
	authority, err := pki.NewAuthority()
	exitOnError(err)
	*directory, err = os.MkdirTemp("", "rpccompare")
	exitOnError(err)
	defer os.RemoveAll(*directory)
	for _, role := range []pki.Role{pki.RoleNode, pki.RoleHost} {
		exitOnError(authority.IssueDirectory(pki.Identity{Role: role, Name: role.String()}, filepath.Join(*directory, role.String())))
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	exitOnError(err)
	go serveEcho(*transport, listener, loadCredentials(pki.RoleNode))
	var callCount, clientCPU atomic.Int64
	var group sync.WaitGroup
	for range *clientCount {
		group.Go(func() {
			client := exec.Command(os.Args[0], append([]string{"-address", listener.Addr().String(), "-directory", *directory}, os.Args[1:]...)...)
			client.Stderr = os.Stderr
			output, err := client.Output()
			exitOnError(err)
			var count, cpu int64
			_, err = fmt.Sscan(string(output), &count, &cpu)
			exitOnError(err)
			callCount.Add(count)
			clientCPU.Add(cpu)
		})
	}
	group.Wait()
	count := float64(callCount.Load())
	fmt.Printf("%s: %.0f calls/s, client %.1f µs, server %.1f µs\n", *transport, count/duration.Seconds(),
		float64(clientCPU.Load())/count/1e3, float64(getCPUTime())/count/1e3)
}
