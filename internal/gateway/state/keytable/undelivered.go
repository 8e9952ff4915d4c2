package keytable

import "duplexfs.dev/duplexfs/internal/cluster/statemachine"

// DecodeNotices returns the notices in envelope. The result of an export counts as a notice of its key, because its
// file can have been removed meanwhile.
func DecodeNotices(envelope *statemachine.Envelope) (notices []Notice) {
	if batch := noticesSent.DecodeEnvelope(envelope); batch != nil {
		return batch.Notices
	}
	if batch := exportsSent.DecodeEnvelope(envelope); batch != nil {
		for _, export := range batch.Exports {
			notices = append(notices, Notice{Key: export.Object.Key})
		}
	}
	return notices
}
