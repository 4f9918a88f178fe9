package cli

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
)

func TestStalledCommitsAreRetryableError(t *testing.T) {
	for lagSeconds, expected := range map[float64]kv.Code{0: kv.CodeOK, 4: kv.CodeOK, 5: kv.CodeUnavailable} {
		err := checkCommitProgress([]kv.MemberStatus{{Role: kv.RoleFollower}, {Role: kv.RoleLeader, CommitLagSeconds: lagSeconds}})
		if kv.CodeOf(err) != expected {
			t.Errorf("a commit lag of %v s gives error %v, expected code %v", lagSeconds, err, expected)
		}
	}
}

func TestMissingLeaderIsRetryableError(t *testing.T) {
	if err := checkCommitProgress([]kv.MemberStatus{{Role: kv.RoleFollower}, {Role: kv.RoleFollower}}); !kv.IsRetryable(err) {
		t.Errorf("two followers without a leader give error %v, expected a retryable one", err)
	}
}

func TestManualListsEveryStatusField(t *testing.T) {
	page, err := os.ReadFile("../../docs/monitoring.md")
	testcluster.RequireNoError(t, err)
	_, section, _ := strings.Cut(string(page), "### JSON fields")
	section, _, _ = strings.Cut(section, "\n#")
	for _, name := range listJSONFields(reflect.TypeFor[statusOutput]()) {
		if !strings.Contains(section, "`"+name+"`") {
			t.Errorf("docs/monitoring.md lacks the field %s of status --json", name)
		}
	}
}

// listJSONFields returns the names in the json tags of valueType, and of the types that it contains.
func listJSONFields(valueType reflect.Type) (names []string) {
	if kind := valueType.Kind(); kind == reflect.Pointer || kind == reflect.Slice {
		return listJSONFields(valueType.Elem())
	} else if kind != reflect.Struct {
		return nil
	}
	for field := range valueType.Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
			names = append(names, name)
		}
		if field.IsExported() {
			names = append(names, listJSONFields(field.Type)...)
		}
	}
	return names
}
