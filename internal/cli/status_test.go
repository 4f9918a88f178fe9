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

func TestRecoveryDoesNotAwaitMemberOfReplacedStore(t *testing.T) {
	describeMember := func(name, store string, generation uint64) kv.MemberStatus {
		member := kv.MemberStatus{Name: name, Role: kv.RoleRecovering, IsVoter: name != "spare", CurrentGeneration: 2}
		member.LogEnd.StoreID, member.LogEnd.Generation = store, generation
		return member
	}
	for name, test := range map[string]struct {
		answeringStore, voterStore string
		voterGeneration            uint64
		isAwaited, hasNextStep     bool
	}{
		"undone restore":                {"old", "old", 1, false, true},
		"answer from a replaced store":  {"old", "new", 2, false, false},
		"answer from the current store": {"new", "new", 2, true, false},
	} {
		text := formatRecovery(kv.Status{StoreID: test.answeringStore, AwaitedMembers: []string{"spare"}, Members: []kv.MemberStatus{
			describeMember("kv1", test.voterStore, test.voterGeneration), describeMember("kv2", test.voterStore, test.voterGeneration), describeMember("spare", "old", 1),
		}})
		if strings.Contains(text, "recovery awaits") != test.isAwaited || strings.Contains(text, "force-recover") != test.hasNextStep ||
			!strings.Contains(text, "replaced store\tspare") {
			t.Errorf("%s: status prints %q, expected %+v", name, text, test)
		}
	}
}

func TestSoleVoterOfReplacedStoreIsNotAdvisedToForceRecovery(t *testing.T) {
	voter := kv.MemberStatus{Name: "kv1", Role: kv.RoleRecovering, IsVoter: true, CurrentGeneration: 2}
	voter.LogEnd.StoreID, voter.LogEnd.Generation = "old", 1
	spare := kv.MemberStatus{Name: "spare", Role: kv.RoleRecovering, CurrentGeneration: 2}
	spare.LogEnd.StoreID, spare.LogEnd.Generation = "new", 2
	for _, answeringStore := range []string{"old", "new"} {
		text := formatRecovery(kv.Status{StoreID: answeringStore, AwaitedMembers: []string{"kv1"}, Members: []kv.MemberStatus{voter, spare}})
		if strings.Contains(text, "force-recover") || !strings.Contains(text, "replaced store\tkv1") {
			t.Errorf("status from store %q prints %q, expected the replaced store and no next step", answeringStore, text)
		}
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
