package bucket

import (
	"errors"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
)

// EventKind says what happened to a key.
type EventKind uint8

// The kinds of event.
const (
	// EventCreated reports a new object version, which need not be the current one.
	EventCreated EventKind = iota + 1
	// EventDeleteMarkerCreated reports a new delete marker.
	EventDeleteMarkerCreated
	// EventVersionDeleted reports that a version or delete marker was permanently deleted, which
	// can make an older version current.
	EventVersionDeleted
)

// Event is a hint that a key has changed. Events arrive at least once and in any order.
type Event struct {
	Kind    EventKind
	Key     string
	Version model.VersionID
	ETag    string
	Size    uint64
	// Time is on the store's clock, and zero if the event has none.
	Time time.Time
	// Sequencer orders the events of one key, if the store provides it.
	Sequencer string
	// IsAmbiguous means that Key is one of two readings of the message, so the bucket need not have it.
	IsAmbiguous bool
	// WasDeliveredInTime means that the queue first delivered the message within maxDeliveryTime.
	WasDeliveredInTime bool
}

const maxVersionIDBytes = 1024

var errUnknownMessage = errors.New("the message is not an S3, SNS or EventBridge notification")

// appendEvents appends the events in message that concern the served keys. message is an S3
// notification, an EventBridge event, or an SNS envelope around either.
func (c *Client) appendEvents(events []Event, message string) ([]Event, error) {
	root := gjson.Parse(message)
	records := root.Get("Records")
	if !records.Exists() && root.Get("Type").Str == "Notification" {
		root = gjson.Parse(root.Get("Message").Str)
		records = root.Get("Records")
	}
	var err error
	switch {
	case records.IsArray():
		records.ForEach(func(_, record gjson.Result) bool {
			events = c.appendRecord(events, record)
			return true
		})
	case root.Get("source").Str == "aws.s3":
		detail := root.Get("detail")
		event := decodeEventObject(detail.Get("object"), root.Get("time").Str)
		event.Kind = classifyEventBridgeType(root.Get("detail-type").Str, detail.Get("deletion-type").Str)
		// Whether EventBridge form-encodes keys is not documented.
		decoded, err := url.QueryUnescape(event.Key)
		event.IsAmbiguous = err == nil && decoded != event.Key
		if events = c.appendIfServed(events, detail.Get("bucket.name").Str, event); event.IsAmbiguous {
			event.Key = decoded
			events = c.appendIfServed(events, detail.Get("bucket.name").Str, event)
		}
	case root.Get("Event").Str != "s3:TestEvent":
		err = errUnknownMessage
	}
	return events, err
}

func (c *Client) appendRecord(events []Event, record gjson.Result) []Event {
	var name, eventTime string
	var entity gjson.Result
	record.ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "eventName":
			name = value.Str
		case "eventTime":
			eventTime = value.Str
		case "s3":
			entity = value
		}
		return true
	})
	event := decodeEventObject(entity.Get("object"), eventTime)
	event.Kind = classifyEventName(name)
	key, err := url.QueryUnescape(event.Key)
	if err != nil {
		invalidEvents.Inc()
		return events
	}
	event.Key = key
	return c.appendIfServed(events, entity.Get("bucket.name").Str, event)
}

// decodeEventObject copies its strings, so that a queued event does not retain the whole message.
func decodeEventObject(object gjson.Result, eventTime string) Event {
	var event Event
	event.Time, _ = time.Parse(time.RFC3339, eventTime)
	object.ForEach(func(key, value gjson.Result) bool {
		switch key.Str {
		case "key":
			event.Key = strings.Clone(value.Str)
		case "versionId", "version-id":
			event.Version = model.VersionID(strings.Clone(value.Str))
		case "eTag", "etag":
			event.ETag = quoteETag(strings.Trim(value.Str, `"`))
		case "size":
			event.Size = value.Uint()
		case "sequencer":
			event.Sequencer = strings.Clone(value.Str)
		}
		return true
	})
	return event
}

// classifyEventName returns 0 for an event that changes no content, such as tagging or a restore.
func classifyEventName(name string) EventKind {
	category, action, _ := strings.Cut(strings.TrimPrefix(name, "s3:"), ":")
	switch {
	case action == "PutTagging" || action == "DeleteTagging" || action == "PutLegalHold" || action == "PutRetention":
		return 0 // MinIO reports these as ObjectCreated, also for a noncurrent version.
	case category == "ObjectCreated":
		return EventCreated
	case category != "ObjectRemoved" && category != "LifecycleExpiration":
		return 0
	case action == "DeleteMarkerCreated":
		return EventDeleteMarkerCreated
	}
	return EventVersionDeleted
}

func classifyEventBridgeType(detailType, deletionType string) EventKind {
	switch {
	case detailType == "Object Created":
		return EventCreated
	case detailType != "Object Deleted":
		return 0
	case deletionType == "Delete Marker Created":
		return EventDeleteMarkerCreated
	}
	return EventVersionDeleted
}

func (c *Client) appendIfServed(events []Event, bucketName string, event Event) []Event {
	key, isServed := strings.CutPrefix(event.Key, c.config.Prefix)
	if !isServed || event.Key == "" || event.Kind == 0 || bucketName != c.config.Bucket ||
		strings.HasPrefix(key, probePrefix) {
		return events
	}
	if !utf8.ValidString(event.Key) || len(event.Key) > keymap.MaxKeyBytes || len(event.Version) > maxVersionIDBytes {
		invalidEvents.Inc()
		return events
	}
	event.Key = key
	return append(events, event)
}
