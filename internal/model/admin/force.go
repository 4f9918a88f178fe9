package admin

import (
	"fmt"
	"strconv"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
)

// generationLevel is the highest feature level of the first release whose stores have generations.
const generationLevel = 7

// EarlyForceRefusal is the message of a member that has not been without a leader for long enough to accept a ForceRequest.
const EarlyForceRefusal = "an election or an automatic recovery may still succeed; try again in a few seconds"

// ForceRequest asks a member to continue its log as a new store.
type ForceRequest rejoin.ForceRequest

// Kind implements Request.
func (ForceRequest) Kind() string { return "force-recover" }

// CheckGenerationSupport refuses a restore or a forced recovery beside a running member that cannot hold a generation.
func CheckGenerationSupport(member kv.MemberStatus) error {
	if member.Role == kv.RoleUnreachable || member.SupportedFeatureLevel >= generationLevel {
		return nil
	}
	return fmt.Errorf("member %q runs a release before 0.9.0: upgrade and restart it, and repeat this command", member.Name)
}

// DescribeLog returns the zero value for a member that is unreachable or has no log.
func DescribeLog(member kv.MemberStatus) rejoin.Log {
	end := &member.LogEnd
	store, _ := strconv.ParseUint(end.OriginStoreID, 16, 64)
	return rejoin.Log{
		Origin:           rejoin.Origin{Store: kv.StoreID(store), Generation: end.OriginGeneration},
		ParentGeneration: end.ParentGeneration,
		Last:             rejoin.Position{Term: end.Term, Index: end.Index},
	}
}
