package adminclient

import (
	"errors"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/state/statemachine"
)

func buildRow(name, role, store string, index uint64) kv.MemberStatus {
	return kv.MemberStatus{
		Name: name, Role: role, IsVoter: true, SupportedFeatureLevel: uint32(statemachine.NewestLevel),
		LogEnd: kv.LogEnd{StoreID: store, OriginStoreID: store, Term: min(index, 1) * 2, Index: index},
	}
}

// buildReport returns the report of the member of the first row.
func buildReport(rows ...kv.MemberStatus) memberReport {
	return memberReport{Member: config.Member{Name: rows[0].Name}, rows: rows}
}

func TestForceRecoverRefusesLeaderThatAnyMemberReports(t *testing.T) {
	isolated := buildReport(buildRow("kv1", kv.RoleFollower, "a", 5), buildRow("kv2", kv.RoleUnreachable, "", 0), buildRow("kv3", kv.RoleUnreachable, "", 0))
	absent := memberReport{Member: config.Member{Name: "kv3"}, err: errors.New("connection refused")}
	follower := buildRow("kv2", kv.RoleFollower, "a", 5)
	if err := checkReports([]memberReport{isolated, buildReport(follower), absent}, 0, rejoin.Selection{}); err != nil {
		t.Errorf("without a leader, the error is %v", err)
	}
	err := checkReports([]memberReport{isolated, buildReport(follower, buildRow("kv3", kv.RoleLeader, "a", 5)), absent}, 0, rejoin.Selection{})
	if err == nil || !strings.Contains(err.Error(), `"kv3" is its leader`) {
		t.Errorf("error is %v, expected one that names the leader", err)
	}
}

func TestForceRecoverComparesLogsThatVoterDoesNotReach(t *testing.T) {
	own := buildRow("kv1", kv.RoleRecovering, "a", 5)
	for name, test := range map[string]struct {
		other                kv.MemberStatus
		isReached, isRefused bool
	}{
		"longer log":          {buildRow("kv4", kv.RoleFollower, "a", 6), false, true},
		"other store":         {buildRow("kv4", kv.RoleFollower, "b", 1), false, true},
		"equal log":           {buildRow("kv4", kv.RoleFollower, "a", 5), false, false},
		"empty disk":          {buildRow("kv4", kv.RoleRecovering, "", 0), false, false},
		"reached other store": {buildRow("kv4", kv.RoleRecovering, "b", 1), true, false},
	} {
		voter := buildReport(own)
		if test.isReached {
			voter = buildReport(own, test.other)
		}
		if err := checkUnreachedLogs(rejoin.Selection{}, &voter, []memberReport{voter, buildReport(test.other)}); (err != nil) != test.isRefused {
			t.Errorf("%s: error is %v, expected a refusal: %t", name, err, test.isRefused)
		}
	}
}

func TestForceRecoverAdvisesEmptyingOnlyVoterOfOtherStore(t *testing.T) {
	for store, isRefused := range map[string]bool{"a": false, "b": true, "": false} {
		voter := buildReport(buildRow("kv1", kv.RoleRecovering, store, uint64(len(store))))
		if err := checkOwnStore(rejoin.Selection{Store: 0xa}, &voter); (err != nil) != isRefused {
			t.Errorf("store %q: error is %v, expected a refusal: %t", store, err, isRefused)
		}
	}
}

func TestForceRecoverDiscountsSilentNonVoters(t *testing.T) {
	// The file lists every name as a voter. Each running member knows voters, and the others as learners, with the predecessor after "<".
	for _, test := range []struct {
		voters, running, silent string
		isAccepted              bool
	}{
		{"a b c", "b c", "a d<a", true},
		{"a b c", "a b c", "d", true},
		{"a b c", "b c d<a", "a", true},
		{"a", "a b", "", true},
		{"a b c", "b c", "a d", false},
		{"a b c", "a b", "c d<a", false},
		{"a", "a", "b", false},
		{"a b c d e", "c d e", "a b f<a g<b", true},
		{"a b c d", "b c", "a d", false},
		{"a b c", "c", "a b d<a", false},
		{"a", "a", "b c", false},
		{"a b c", "b c", "a d<a e<b f", false},
	} {
		var rows []kv.MemberStatus
		for entry := range strings.FieldsSeq(test.running + " " + test.silent) {
			name, predecessor, _ := strings.Cut(entry, "<")
			row := buildRow(name, kv.RoleRecovering, "1", 5)
			row.IsVoter, row.Predecessor = strings.Contains(test.voters, name), predecessor
			rows = append(rows, row)
		}
		var reports []memberReport
		for _, row := range rows {
			report := memberReport{Member: config.Member{Name: row.Name}, rows: rows}
			if !strings.Contains(test.running, row.Name) {
				report.rows, report.err = nil, errors.New("connection refused")
			}
			reports = append(reports, report)
		}
		if err := checkReports(reports, 0, rejoin.Selection{}); (err == nil) != test.isAccepted {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

// buildLetterReports takes the modelRole of each name in the log and in the cluster file. The names in silent do not answer.
func buildLetterReports(logRoles, fileRoles, silent string) []memberReport {
	var state modelState
	copy(state.roles[:], logRoles)
	copy(state.fileRoles[:], fileRoles)
	var silentMask uint
	for _, name := range silent {
		silentMask |= 1 << (name - 'a')
	}
	return state.buildReports(silentMask, errors.New("connection refused"))
}

func TestForceRecoverCountsSilentLearnersAfterAnyChange(t *testing.T) {
	for _, test := range []struct {
		logRoles, fileRoles, silent string
		isAccepted                  bool
	}{
		{"vl", "vl", "b", true},
		{"vvvl", "vvvl", "cd", true},
		{"vvvvvll", "vvvvvll", "defg", true},
		{"vvv", "vvvl", "d", true},
		{"vvv", "vvvl", "cd", false},
		{"vvvll", "vvvsl", "ce", false},
		{"vvvll", "vvvl", "cd", false},
	} {
		if err := checkReports(buildLetterReports(test.logRoles, test.fileRoles, test.silent), 0, rejoin.Selection{}); (err == nil) != test.isAccepted {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}

func TestForceRecoverAssumesOutgoingVoterInReportOfEarlierRelease(t *testing.T) {
	for _, test := range []struct {
		logRoles, fileRoles, silent string
		isAccepted                  bool
	}{{"v", "v", "", true}, {"vvv", "vvv", "c", true}, {"vvvvv", "vvvvv", "de", true}, {"vvvv", "vvvvv", "de", false}} {
		reports := buildLetterReports(test.logRoles, test.fileRoles, test.silent)
		reports[0].rows[0].SupportedFeatureLevel = outgoingReportLevel - 1
		if err := checkReports(reports, 0, rejoin.Selection{}); (err == nil) != test.isAccepted {
			t.Errorf("%+v: error is %v", test, err)
		}
	}
}
