package packaging

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

const templateDirectory = "../../deploy/aws"

func renderTemplate(name string, environment ...string) (string, error) {
	command := exec.Command("jq", "-Rsc", "-f", "render.jq", name)
	command.Dir, command.Env = templateDirectory, environment
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestAWSTemplatesEncodeThePrefixForEachUse(t *testing.T) {
	environment := []string{
		`PREFIX=open claims/"é*"`, "BUCKET=b", "QUEUE=q", "REGION=r", "ACCOUNT=1", "GATEWAY_ROLE=g", "OPERATOR_ROLE=o",
		"NONCURRENT_DAYS=30", "RETENTION_DAYS=30",
	}
	expectedTexts := map[string]string{
		"gateway-policy.json": `"arn:aws:s3:::b/open claims/\"é${*}\"/.duplexfs/*"`,
		"bucket-policy.json":  `"arn:aws:s3:::b/open claims/\"é${*}\"/*"`,
		"notification.json":   `"open+claims/%22%C3%A9%2A%22/"`,
		"lifecycle.json":      `{"Prefix":"open claims/\"é*\"/"}`,
	}
	paths, err := filepath.Glob(filepath.Join(templateDirectory, "*.json"))
	require.NoError(t, err)
	require.Greater(t, len(paths), len(expectedTexts))
	for _, path := range paths {
		output, err := renderTemplate(filepath.Base(path), environment...)
		require.NoError(t, err, output)
		require.Contains(t, output, expectedTexts[filepath.Base(path)])
	}

	output, err := renderTemplate("gateway-policy.json", environment[1:]...)
	require.NoError(t, err, output)
	require.Contains(t, output, `"arn:aws:s3:::b/*"`)
	output, err = renderTemplate("gateway-policy.json")
	require.Error(t, err)
	require.Contains(t, output, "BUCKET is not set")
}

func TestBucketPolicyProtectsTheStateAndPermitsReplication(t *testing.T) {
	output, err := renderTemplate("bucket-policy.json", "BUCKET=b", "GATEWAY_ROLE=g", "OPERATOR_ROLE=o",
		"REPLICATION_ROLE=r")
	require.NoError(t, err, output)
	for _, resource := range []string{".duplexfs/*", ".duplexfs/retained/*"} {
		statement := gjson.Get(output, `Statement.#(Resource=="arn:aws:s3:::b/`+resource+`")`)
		require.Equal(t, "Deny", statement.Get("Effect").String(), resource)
		require.JSONEq(t, `["g", "o", "r"]`, statement.Get("Condition.ArnNotEquals.aws:PrincipalArn").Raw)
	}
}
