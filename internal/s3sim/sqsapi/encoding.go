package sqsapi

import (
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/s3sim/feed"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

const (
	receiptHandleSize = 16
	// typicalMessageSize is the encoded size of a message with a short key.
	typicalMessageSize = 1024
)

// jsonText builds JSON from parts that need no escaping: keys are URL-encoded, and names validated.
type jsonText []byte

func (t jsonText) addStrings(parts ...string) jsonText {
	for _, part := range parts {
		t = append(t, part...)
	}
	return t
}

func (t jsonText) addNumber(number int64) jsonText { return strconv.AppendInt(t, number, 10) }

func (t jsonText) addHex(data []byte) jsonText { return hex.AppendEncode(t, data) }

func (t jsonText) addTime(unixNanoseconds int64) jsonText {
	return time.Unix(0, unixNanoseconds).UTC().AppendFormat(t, "2006-01-02T15:04:05.000Z")
}

// addEmbedded adds other as the content of a JSON string.
func (t jsonText) addEmbedded(other jsonText) jsonText {
	for _, octet := range other {
		if octet == '"' {
			t = append(t, '\\')
		}
		t = append(t, octet)
	}
	return t
}

// encodeHandle returns the message id for a receiveCount of 0, and otherwise a receipt handle.
func encodeHandle(handle feed.Handle, receiveCount int) (encoded [receiptHandleSize]byte) {
	binary.BigEndian.PutUint32(encoded[:], uint32(handle.Shard))
	binary.BigEndian.PutUint32(encoded[4:], uint32(receiveCount))
	binary.BigEndian.PutUint64(encoded[8:], handle.ID)
	return encoded
}

func parseReceiptHandle(text string) (feed.Handle, error) {
	encoded, err := hex.DecodeString(text)
	if err != nil || len(encoded) != receiptHandleSize {
		return feed.Handle{}, receiptHandleIsInvalid.Errorf("The receipt handle %q is not valid.", text)
	}
	return feed.Handle{
		Shard: statemachine.ShardID(binary.BigEndian.Uint32(encoded)), ID: binary.BigEndian.Uint64(encoded[8:]),
	}, nil
}

// appendNotification appends the S3 event notification of message to body.
func (h *Handler) appendNotification(body jsonText, message *feed.Message) jsonText {
	event := &message.Event
	if event.Name == objects.TestEvent {
		return body.addStrings(`{"Service":"Amazon S3","Event":"`, event.Name.String(), `","Time":"`).addTime(message.Time).
			addStrings(`","Bucket":"`, h.Bucket, `"}`)
	}
	body = body.addStrings(`{"Records":[{"eventVersion":"2.1","eventSource":"aws:s3","awsRegion":"`, h.Region,
		`","eventTime":"`).addTime(message.Time).
		addStrings(`","eventName":"`, event.Name.String(), `","s3":{"s3SchemaVersion":"1.0","configurationId":"`, h.Queue,
			`","bucket":{"name":"`, h.Bucket, `","arn":"arn:aws:s3:::`, h.Bucket, `"},"object":{"key":"`,
			objects.EncodeKey(event.Key), `",`)
	if event.Name != objects.Removed && event.Name != objects.DeleteMarkerCreated {
		body = body.addStrings(`"size":`).addNumber(event.Summary.Size).addStrings(`,"eTag":"`, event.Summary.ETag, `",`)
	}
	if !event.Summary.IsNull {
		body = body.addStrings(`"versionId":"`, objects.FormatID(event.Key, event.Summary.GetSelector()), `",`)
	}
	var sequencer [8]byte
	binary.BigEndian.PutUint64(sequencer[:], event.Sequencer)
	return body.addStrings(`"sequencer":"`).addHex(sequencer[:]).addStrings(`"}}}]}`)
}

// encodeMessages returns the response of ReceiveMessage. As in SQS, an empty one has no Messages.
func (h *Handler) encodeMessages(messages []feed.Message, request *parameters) []byte {
	if len(messages) == 0 {
		return []byte("{}")
	}
	response := make(jsonText, 0, typicalMessageSize*len(messages)).addStrings(`{"Messages":[`)
	body := make(jsonText, 0, typicalMessageSize)
	withAttributes := slices.ContainsFunc([]string{
		"SentTimestamp", "ApproximateFirstReceiveTimestamp", "ApproximateReceiveCount",
	}, request.requestsAttribute)
	for index := range messages {
		message := &messages[index]
		body = h.appendNotification(body[:0], message)
		id := encodeHandle(message.Handle, 0)
		receipt := encodeHandle(message.Handle, message.ReceiveCount)
		digest := md5.Sum(body)
		response = response.addStrings(`{"MessageId":"`).addHex(id[:]).addStrings(`","ReceiptHandle":"`).addHex(receipt[:]).
			addStrings(`","MD5OfBody":"`).addHex(digest[:]).addStrings(`","Body":"`).addEmbedded(body).addStrings(`"`)
		if withAttributes {
			response =
				response.addStrings(`,"Attributes":{"SentTimestamp":"`).addNumber(message.SendTime / int64(time.Millisecond)).
					addStrings(`","ApproximateFirstReceiveTimestamp":"`).addNumber(message.FirstReceiveTime / int64(time.Millisecond)).
					addStrings(`","ApproximateReceiveCount":"`).addNumber(int64(message.ReceiveCount)).addStrings(`"}`)
		}
		response = response.addStrings("},")
	}
	return response[:len(response)-1].addStrings("]}")
}
