package bucket

import "regexp"

var queueHostPattern = regexp.MustCompile(
	`(?:^|\.)sqs(?:-fips)?\.([a-z0-9-]+)\.(?:vpce\.)?(?:amazonaws\.com|api\.aws)`)

// getQueueRegion returns the region in which requests to the SQS endpoint host are signed. SNS and EventBridge can
// deliver the events of a bucket to a queue in another region.
func getQueueRegion(host, bucketRegion string) string {
	if match := queueHostPattern.FindStringSubmatch(host); match != nil {
		return match[1]
	}
	return bucketRegion
}
