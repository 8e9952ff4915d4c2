package bucket

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

const cannedResponse = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nContent-Type: application/pdf\r\nETag: " +
	"\"9b2cf535f27731c974343645a3985328\"\r\n" +
	"Last-Modified: Thu, 07 Jan 2027 18:49:27 GMT\r\nX-Amz-Version-Id: " +
	"3HL4kqtJlcpXroDTDmJ.rmSpXd3dIbrH\r\nX-Amz-Request-Id: 4442587FB7D0A2F9\r\n\r\n"

// startCannedServer returns the URL of a server that answers every request with cannedResponse.
func startCannedServer(b *testing.B) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	b.Cleanup(func() { listener.Close() })
	go func() {
		for stream, err := listener.Accept(); err == nil; stream, err = listener.Accept() {
			go func() {
				defer stream.Close()
				reader := bufio.NewReaderSize(stream, 64<<10)
				for request, err := http.ReadRequest(reader); err == nil; request, err = http.ReadRequest(reader) {
					_, _ = io.Copy(io.Discard, request.Body)
					_, _ = io.WriteString(stream, cannedResponse)
				}
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

func getCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkRequest compares this client with the AWS SDK. The CPU time includes the server's.
func BenchmarkRequest(b *testing.B) {
	ctx, config := b.Context(), makeTestConfig(startCannedServer(b))
	client, err := Open(ctx, config)
	require.NoError(b, err)
	sdk := s3.New(s3.Options{
		Region: config.Region, BaseEndpoint: &config.Endpoint, UsePathStyle: true, Credentials: config.Credentials,
	})
	key, body := "claims/north/2027/123456/scan.pdf", make([]byte, 4096)
	for name, send := range map[string]func() (any, error){
		"Head": func() (any, error) { return client.Head(ctx, key, "") },
		"Put":  func() (any, error) { return client.Put(ctx, key, nil, Condition{}, body) },
		"SDKHead": func() (any, error) {
			return sdk.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &config.Bucket, Key: &key})
		},
		"SDKPut": func() (any, error) {
			return sdk.PutObject(ctx, &s3.PutObjectInput{Bucket: &config.Bucket, Key: &key, Body: bytes.NewReader(body)})
		},
	} {
		measureRequests(b, name, func(context.Context) error {
			_, err := send()
			return err
		})
	}
}

// measureRequests reports the CPU time of send, with 8 concurrent calls per processor.
func measureRequests(b *testing.B, name string, send func(context.Context) error) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		b.SetParallelism(8)
		start := getCPUNanoseconds(b)
		b.RunParallel(func(iterations *testing.PB) {
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			for iterations.Next() {
				if err := send(ctx); err != nil {
					b.Error(err)
					return
				}
			}
		})
		b.ReportMetric(float64(getCPUNanoseconds(b)-start)/float64(b.N)/1000, "cpu-µs/op")
	})
}

func BenchmarkDecodePage(b *testing.B) {
	body := []byte(`<?xml version="1.0" encoding="UTF-8"?><ListVersionsResult><EncodingType>url</EncodingType>`)
	for index := range 1000 {
		body = fmt.Appendf(body,
			"<Version><Key>claims/north/2027/%06d/scan.pdf</Key><VersionId>3HL4kqtJlcpXroDTDmJ.rmSpXd3dIbrH</VersionId>"+
				"<IsLatest>true</IsLatest><LastModified>2027-01-07T18:49:27.000Z</LastModified>"+
				"<ETag>&quot;9b2cf535f27731c974343645a3985328&quot;</ETag>"+
				"<Size>700000</Size><StorageClass>STANDARD</StorageClass><Owner><ID>owner</ID></Owner></Version>", index)
	}
	body = append(body, "</ListVersionsResult>"...)
	for b.Loop() {
		_, err := decodePage(body, "")
		require.NoError(b, err)
	}
}

func BenchmarkDecodeEvent(b *testing.B) {
	message := makeNotification("ObjectCreated:Put", "claims", "served/north/2027/123456/scan.pdf")
	for b.Loop() {
		if _, err := eventDecoder.appendEvents(nil, message); err != nil {
			b.Fatal(err)
		}
	}
}
