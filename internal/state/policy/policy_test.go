package policy

import (
	"fmt"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/statetest"
)

func TestChecksumDependsOnlyOnTheCurrentRules(t *testing.T) {
	grants, quotas := []kv.Grant{{User: 1, Prefix: "a/", IsWritable: true}}, []kv.Quota{{Prefix: "a/", Bytes: 10}}
	for _, level := range []replicated.Level{replicated.LevelAdministration, replicated.NewestLevel} {
		direct, indirect := NewRules(), NewRules()
		direct.Replace(kv.NewPolicy(2, grants, nil), level)
		indirect.Replace(kv.NewPolicy(2, grants, quotas), level)
		statetest.RequireEqual(t, "equality of the checksums with and without a quota", indirect.GetChecksum() == direct.GetChecksum(), false)
		statetest.RequireEqual(t, "removed quotas", indirect.Replace(kv.NewPolicy(2, grants, nil), level), quotas)
		statetest.RequireEqual(t, "checksum after the quota's removal", indirect.GetChecksum(), direct.GetChecksum())
	}
}

func TestJobLogRefusesOnlyACommandThatUndoesALaterOne(t *testing.T) {
	var log JobLog
	log.Record(JobCommand{CommandTime{2, 5}, kv.ChangeEndJob, "job/1/"}, replicated.NewestLevel)
	for command, expected := range map[JobCommand]kv.Code{
		{CommandTime{1, 9}, kv.ChangeStartJob, "job/1/0/"}: kv.CodeConditionFailed,
		{CommandTime{2, 4}, kv.ChangeStartJob, "job/"}:     kv.CodeConditionFailed,
		{CommandTime{2, 4}, kv.ChangeStartJob, "job/2/"}:   kv.CodeOK,
		{CommandTime{2, 4}, kv.ChangeEndJob, "job/1/"}:     kv.CodeOK,
		{CommandTime{2, 6}, kv.ChangeStartJob, "job/1/"}:   kv.CodeOK,
	} {
		statetest.RequireEqual(t, fmt.Sprint("code of ", command), kv.CodeOf(log.CheckOrder(command)), expected)
	}
}
