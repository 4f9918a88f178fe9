package policy

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/statetest"
)

func TestJobCannotStartWithinAnotherUsersJob(t *testing.T) {
	for level, expected := range map[replicated.Level]kv.Code{replicated.LevelCapacity: kv.CodeOK, replicated.NewestLevel: kv.CodeConditionFailed} {
		rules := NewRules()
		// Each change passes through a checkpoint record.
		applyChange := func(kind kv.PolicyChangeKind, user uint32, prefix string) kv.Code {
			changes := []kv.PolicyChange{{Kind: kind, User: user, Prefix: []byte(prefix)}}
			next, err := rules.GetPolicy().ApplyChanges(changes, rules.GetPolicy().Version+1, level.GetPolicyFeatures())
			if err == nil {
				var codec wire.Codec
				rules = NewRules()
				statetest.RequireEqual(t, "import error", rules.ImportRecord(&codec, codec.Append(nil, wire.NewPolicy(next)), level), nil)
			}
			return kv.CodeOf(err)
		}
		applyChange(kv.ChangeGrantWrite, 1, "job/")
		statetest.RequireEqual(t, "start within a grant", applyChange(kv.ChangeStartJob, 2, "job/9/0/"), kv.CodeOK)
		statetest.RequireEqual(t, "start within the user's own job", applyChange(kv.ChangeStartJob, 2, "job/9/0/own/"), kv.CodeOK)
		statetest.RequireEqual(t, "start within another user's job", applyChange(kv.ChangeStartJob, 3, "job/9/0/sub/"), expected)
		applyChange(kv.ChangeGrantWrite, 2, "job/9/0/")
		statetest.RequireEqual(t, "start after a change of that job's grant", applyChange(kv.ChangeStartJob, 3, "job/9/0/other/"), expected)
		applyChange(kv.ChangeStartJob, 2, "batch/1/0/")
		applyChange(kv.ChangeGrantRead, 2, "batch/1/0/")
		statetest.RequireEqual(t, "start around a job whose grant is read-only", applyChange(kv.ChangeStartJob, 3, "batch/1/"), expected)
	}
}
