// Package httpserver owns what the gateway's HTTP listeners share: limits, shutdown and token authentication.
package httpserver

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

const minTokenLength = 16

// Serve serves handler on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler:        handler,
		ReadTimeout:    30 * time.Second,
		WriteTimeout:   time.Minute,
		MaxHeaderBytes: 16 << 10,
		BaseContext:    func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// ReadToken returns the token in the file at path, without a byte order mark or surrounding white space.
func ReadToken(path string) (string, error) {
	if path == "" {
		return "", errors.New("a token file is required")
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if len(token) < minTokenLength {
		return "", fmt.Errorf("the token in %s has %d characters, expected at least %d", path, len(token), minTokenLength)
	}
	return token, nil
}

// RequireToken passes on the requests that carry token, as a bearer token or as the password of
// basic authentication.
func RequireToken(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, presented, isBasic := request.BasicAuth()
		if !isBasic {
			presented = strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")
		}
		if subtle.ConstantTimeCompare([]byte(presented), []byte(token)) != 1 {
			writer.Header().Set("WWW-Authenticate", `Basic realm="duplexfs"`)
			http.Error(writer, "missing or wrong token", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
