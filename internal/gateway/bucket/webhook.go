package bucket

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"

	"duplexfs.dev/duplexfs/internal/platform/httpserver"
)

const maxWebhookBytes = 1 << 20

func readWebhookToken(path string) (string, error) {
	token, err := httpserver.ReadToken(path)
	if err != nil {
		return "", fmt.Errorf("--webhook-token-file: %w", err)
	}
	return token, nil
}

func (c *Client) serveWebhook(ctx context.Context, handle EventHandler) error {
	listener, err := net.Listen("tcp", c.config.WebhookListen)
	if err != nil {
		return fmt.Errorf("--webhook-listen: %w", err)
	}
	return httpserver.Serve(ctx, listener, c.newWebhookHandler(handle))
}

// newWebhookHandler answers 200 only after handle has succeeded, so that the store retries otherwise.
func (c *Client) newWebhookHandler(handle EventHandler) http.Handler {
	return httpserver.RequireToken(c.webhookToken,
		http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxWebhookBytes))
			if err != nil {
				http.Error(writer, err.Error(), http.StatusRequestEntityTooLarge)
				return
			}
			if len(body) == 0 { // a connectivity check
				return
			}
			events, err := c.appendEvents(nil, string(body))
			if err != nil {
				malformedMessages.Inc()
				http.Error(writer, err.Error(), http.StatusBadRequest)
			} else if err := cmp.Or(handle(request.Context(), events)...); err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			}
		}))
}
