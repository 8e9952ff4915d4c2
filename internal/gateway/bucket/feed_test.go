package bucket

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func writeTestFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func makeNotification(eventName, bucketName, encodedKey string) string {
	return fmt.Sprintf(`{"Records":[{"eventVersion":"2.1","eventTime":"2027-01-07T18:49:27.000Z","eventName":%q,
		"s3":{"bucket":{"name":%q},"object":{"key":%q,"size":5,"eTag":"abc","versionId":"v1","sequencer":"0A"}}}]}`,
		eventName, bucketName, encodedKey)
}

func makeEventBridgeEvent(detailType, deletionType string) string {
	return fmt.Sprintf(
		`{"source":"aws.s3","detail-type":%q,"time":"2027-01-07T18:49:27Z",`+
			`"detail":{"deletion-type":%q,"bucket":{"name":"claims"},
		"object":{"key":"served/a b/é","size":5,"etag":"abc","version-id":"v1","sequencer":"0A"}}}`, detailType, deletionType)
}

func wrapInSNS(message string) string {
	envelope, _ := json.Marshal(map[string]string{"Type": "Notification", "Message": message})
	return string(envelope)
}

var eventDecoder = &Client{config: Config{Bucket: "claims", Prefix: "served/"}}

func TestDecodeEvents(t *testing.T) {
	const encodedKey = "served/a+b%2F%C3%A9"
	for message, kind := range map[string]EventKind{
		makeNotification("ObjectCreated:Put", "claims", encodedKey):                       EventCreated,
		makeNotification("s3:ObjectCreated:Copy", "claims", encodedKey):                   EventCreated,
		wrapInSNS(makeNotification("ObjectCreated:Put", "claims", encodedKey)):            EventCreated,
		makeNotification("ObjectRemoved:DeleteMarkerCreated", "claims", encodedKey):       EventDeleteMarkerCreated,
		makeNotification("LifecycleExpiration:DeleteMarkerCreated", "claims", encodedKey): EventDeleteMarkerCreated,
		makeNotification("ObjectRemoved:Delete", "claims", encodedKey):                    EventVersionDeleted,
		makeEventBridgeEvent("Object Created", ""):                                        EventCreated,
		wrapInSNS(makeEventBridgeEvent("Object Deleted", "Delete Marker Created")):        EventDeleteMarkerCreated,
		makeEventBridgeEvent("Object Deleted", "Permanently Deleted"):                     EventVersionDeleted,
	} {
		events, err := eventDecoder.appendEvents(nil, message)
		require.NoError(t, err)
		eventTime := time.Date(2027, 1, 7, 18, 49, 27, 0, time.UTC)
		require.Equal(t, []Event{{kind, "a b/é", "v1", `"abc"`, 5, eventTime, "0A", false, false}}, events, message)
	}
}

func TestIrrelevantEventsAreSkipped(t *testing.T) {
	for _, message := range []string{
		`{"Service":"Amazon S3","Event":"s3:TestEvent","Bucket":"claims"}`,
		makeNotification("ObjectTagging:Put", "claims", "served/a"),
		makeNotification("ObjectCreated:Put", "other", "served/a"),
		makeNotification("ObjectCreated:Put", "claims", "served-not/a"),
		makeNotification("ObjectCreated:Put", "claims", "served/"+probePrefix+"1"),
		makeEventBridgeEvent("Object Tags Added", ""),
	} {
		events, err := eventDecoder.appendEvents(nil, message)
		require.NoError(t, err)
		require.Empty(t, events, message)
	}
}

func FuzzDecodeEvents(f *testing.F) {
	f.Add(wrapInSNS(makeNotification("ObjectCreated:Put", "claims", "served/a")))
	f.Add(makeNotification("ObjectRemoved:Delete", "claims", "served/%zz"))
	f.Add(makeEventBridgeEvent("Object Created", ""))
	f.Fuzz(func(t *testing.T, message string) {
		events, _ := eventDecoder.appendEvents(nil, message)
		for _, event := range events {
			require.Contains(t, []EventKind{EventCreated, EventDeleteMarkerCreated, EventVersionDeleted}, event.Kind)
		}
	})
}

func TestWebhook(t *testing.T) {
	const token = "0123456789abcdef"
	config := makeTestConfig("http://store.test")
	config.WebhookListen, config.WebhookTokenFile = "127.0.0.1:0", writeTestFile(t, "\ufeff"+token+"\r\n\r\n")
	client, err := Open(t.Context(), config)
	require.NoError(t, err)
	var handledKeys []string
	handler := client.newWebhookHandler(func(_ context.Context, events []Event) []error {
		if events[0].Key == "failing" {
			return []error{errors.New("no quorum")}
		}
		handledKeys = append(handledKeys, events[0].Key)
		return []error{nil}
	})
	valid := makeNotification("s3:ObjectCreated:Put", "claims", "served%2Fa")
	for _, test := range []struct {
		authorization, body string
		expected            int
	}{
		{"", valid, http.StatusUnauthorized},
		{"Bearer wrong", valid, http.StatusUnauthorized},
		{"Bearer " + token, "{}", http.StatusBadRequest},
		{"Bearer " + token, strings.Repeat(" ", maxWebhookBytes+1), http.StatusRequestEntityTooLarge},
		{
			"Bearer " + token, makeNotification("s3:ObjectCreated:Put", "claims", "served/failing"),
			http.StatusServiceUnavailable,
		},
		{"Bearer " + token, valid, http.StatusOK},
	} {
		request := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(test.body))
		request.Header.Set("Authorization", test.authorization)
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		require.Equal(t, test.expected, recorder.Code)
	}
	require.Equal(t, []string{"a"}, handledKeys)
}
