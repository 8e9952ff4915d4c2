package sqsapi

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/feed"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	maxBatchSize             = 10
	maxWaitSeconds           = 20
	defaultVisibilitySeconds = 30
	maxVisibilitySeconds     = 12 * 60 * 60
)

var namePattern = regexp.MustCompile(`^[\w-]+$`)

// IsValidName reports whether name can name a queue or an entry of a batch.
func IsValidName(name string) bool { return len(name) <= 80 && namePattern.MatchString(name) }

// parameters is the union of the requests of all operations.
type parameters struct {
	entry
	QueueURL            string `json:"QueueUrl"`
	QueueName           string
	QueueNamePrefix     string
	MaxNumberOfMessages *int
	WaitTimeSeconds     *int
	Entries             []entry

	AttributeNames, MessageSystemAttributeNames []string

	host     string
	response *http1.Response
}

type entry struct {
	ID                string `json:"Id"`
	ReceiptHandle     string
	VisibilityTimeout *int
}

type operation func(*Handler, context.Context, *parameters) ([]byte, error)

var operations = map[string]operation{
	"ReceiveMessage":               (*Handler).receiveMessages,
	"DeleteMessage":                newSingleUpdate(true),
	"DeleteMessageBatch":           newBatchUpdate(true),
	"ChangeMessageVisibility":      newSingleUpdate(false),
	"ChangeMessageVisibilityBatch": newBatchUpdate(false),
	"GetQueueAttributes":           (*Handler).getQueueAttributes,
	"GetQueueUrl":                  (*Handler).getQueueURL,
	"ListQueues":                   (*Handler).listQueues,
}

func getInteger(name string, value *int, fallback, minimum, maximum int) (int, error) {
	if value == nil {
		return fallback, nil
	}
	if *value < minimum || *value > maximum {
		return 0, invalidParameterValue.Errorf("%s is %d, expected %d to %d.", name, *value, minimum, maximum)
	}
	return *value, nil
}

func (e *entry) getVisibility() (time.Duration, error) {
	seconds, err := getInteger("VisibilityTimeout", e.VisibilityTimeout, defaultVisibilitySeconds, 0, maxVisibilitySeconds)
	return time.Duration(seconds) * time.Second, err
}

func (e *entry) parseUpdate(isDelete bool) (feed.Update, error) {
	handle, err := parseReceiptHandle(e.ReceiptHandle)
	if err != nil {
		return feed.Update{}, err
	}
	visibility, err := e.getVisibility()
	return feed.Update{Handle: handle, IsDelete: isDelete, Visibility: visibility}, err
}

func (p *parameters) requestsAttribute(name string) bool {
	matches := func(requested string) bool { return requested == name || requested == "All" }
	return slices.ContainsFunc(p.AttributeNames, matches) || slices.ContainsFunc(p.MessageSystemAttributeNames, matches)
}

func (h *Handler) receiveMessages(ctx context.Context, request *parameters) ([]byte, error) {
	limit, err := getInteger("MaxNumberOfMessages", request.MaxNumberOfMessages, 1, 1, maxBatchSize)
	if err != nil {
		return nil, err
	}
	waitSeconds, err := getInteger("WaitTimeSeconds", request.WaitTimeSeconds, 0, 0, maxWaitSeconds)
	if err != nil {
		return nil, err
	}
	visibility, err := request.getVisibility()
	if err != nil {
		return nil, err
	}
	messages := h.Feed.Receive(ctx, feed.Poll{
		Limit: limit, Visibility: visibility, Wait: time.Duration(waitSeconds) * time.Second,
		IsAbandoned: request.response.IsDisconnected,
	})
	return h.encodeMessages(messages, request), nil
}

func newSingleUpdate(isDelete bool) operation {
	return func(h *Handler, ctx context.Context, request *parameters) ([]byte, error) {
		update, err := request.parseUpdate(isDelete)
		if err != nil {
			return nil, err
		}
		return []byte("{}"), h.Feed.ApplyUpdates(context.WithoutCancel(ctx), []feed.Update{update})
	}
}

func validateBatch(entries []entry) error {
	if len(entries) == 0 {
		return emptyBatchRequest.Errorf("The batch has no entry.")
	}
	if len(entries) > maxBatchSize {
		return tooManyEntries.Errorf("The batch has %d entries, expected at most %d.", len(entries), maxBatchSize)
	}
	for index, current := range entries {
		if !IsValidName(current.ID) {
			return invalidBatchEntryID.Errorf("The entry id %q is not 1 to 80 letters, digits, hyphens and underscores.",
				current.ID)
		}
		if slices.ContainsFunc(entries[:index], func(other entry) bool { return other.ID == current.ID }) {
			return batchEntryIDsNotDistinct.Errorf("The entry id %q occurs twice.", current.ID)
		}
	}
	return nil
}

func newBatchUpdate(isDelete bool) operation {
	type result struct {
		ID          string       `json:"Id"`
		Code        s3error.Code `json:",omitempty"`
		Message     string       `json:",omitempty"`
		SenderFault bool         `json:",omitempty"`
	}
	return func(h *Handler, ctx context.Context, request *parameters) ([]byte, error) {
		if err := validateBatch(request.Entries); err != nil {
			return nil, err
		}
		response := struct{ Successful, Failed []result }{make([]result, 0, maxBatchSize), []result{}}
		updates := make([]feed.Update, 0, maxBatchSize)
		for _, current := range request.Entries {
			if update, err := current.parseUpdate(isDelete); err == nil {
				updates, response.Successful = append(updates, update), append(response.Successful, result{ID: current.ID})
			} else {
				failure := s3error.Convert(err)
				response.Failed = append(response.Failed, result{current.ID, failure.Code, failure.Message, true})
			}
		}
		if err := h.Feed.ApplyUpdates(context.WithoutCancel(ctx), updates); err != nil {
			return nil, err
		}
		return json.Marshal(response)
	}
}

func (h *Handler) formatQueueURL(host string) string {
	return "http://" + host + "/" + accountID + "/" + h.Queue
}

func (h *Handler) getQueueURL(_ context.Context, request *parameters) ([]byte, error) {
	if request.QueueName != h.Queue {
		return nil, queueDoesNotExist.Errorf("The queue %q does not exist.", request.QueueName)
	}
	return json.Marshal(map[string]string{"QueueUrl": h.formatQueueURL(request.host)})
}

func (h *Handler) listQueues(_ context.Context, request *parameters) ([]byte, error) {
	response := map[string][]string{}
	if strings.HasPrefix(h.Queue, request.QueueNamePrefix) {
		response["QueueUrls"] = []string{h.formatQueueURL(request.host)}
	}
	return json.Marshal(response)
}

func (h *Handler) getQueueAttributes(ctx context.Context, request *parameters) ([]byte, error) {
	count, err := h.Feed.CountEvents(ctx)
	if err != nil {
		return nil, err
	}
	attributes := map[string]string{
		"ApproximateNumberOfMessages": strconv.FormatInt(count, 10),
		"QueueArn":                    "arn:aws:sqs:" + h.Region + ":" + accountID + ":" + h.Queue,
		"VisibilityTimeout":           strconv.Itoa(defaultVisibilitySeconds),
	}
	for name := range attributes {
		if !request.requestsAttribute(name) {
			delete(attributes, name)
		}
	}
	return json.Marshal(map[string]any{"Attributes": attributes})
}
