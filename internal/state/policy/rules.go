// Package policy holds the replicated grants and quotas, and the order of the commands that start
// and end jobs. kv.Policy evaluates the rules, because brokers do that too.
package policy

import (
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// Rules is the store's grants and quotas, with their checksum. A copy is immutable.
type Rules struct {
	policy   *kv.Policy
	checksum uint64
	// rulesChecksum is the sum over the grants and quotas of policy.
	rulesChecksum uint64
}

// NewRules returns the rules of a new store.
func NewRules() Rules {
	rules := Rules{policy: &kv.Policy{}}
	rules.Replace(rules.policy, replicated.LevelInitial)
	return rules
}

// GetPolicy never returns nil.
func (r *Rules) GetPolicy() *kv.Policy { return r.policy }

// GetChecksum returns the checksum for the level of the last Replace.
func (r *Rules) GetChecksum() uint64 { return r.checksum }

// GetRulesChecksum is GetChecksum without the policy's version. It is zero without rules.
func (r *Rules) GetRulesChecksum() uint64 { return r.rulesChecksum }

// Replace returns the quotas that have changed or ended. It takes time in proportion to the changed rules, from LevelIsolation on.
func (r *Rules) Replace(policy *kv.Policy, level replicated.Level) (removedQuotas []kv.Quota) {
	grants := r.policy.DiffGrants(policy)
	removedQuotas, addedQuotas := r.policy.DiffQuotas(policy)
	r.rulesChecksum += sumRuleChecksums(grants.Added, addedQuotas) - sumRuleChecksums(grants.Removed, removedQuotas)
	r.policy = policy
	if level >= replicated.LevelIsolation {
		r.checksum = replicated.HashNumbers(policy.Version, r.rulesChecksum)
	} else {
		r.checksum = xxh3.Hash(new(wire.Codec).Append(nil, wire.NewPolicy(policy)))
	}
	return removedQuotas
}

// ExportRecord emits the replicated.RecordPolicy.
func (r *Rules) ExportRecord(emitRecord replicated.EmitFunc) {
	emitRecord(replicated.RecordPolicy, wire.NewPolicy(r.policy))
}

// ImportRecord replaces the rules by the body of an ExportRecord.
func (r *Rules) ImportRecord(codec *wire.Codec, body []byte, level replicated.Level) error {
	var decoded wire.Policy
	err := codec.Parse(body, &decoded)
	r.Replace(kv.NewPolicy(decoded.Version, decoded.Grants, decoded.Quotas), level)
	return err
}

func sumRuleChecksums(grants []kv.Grant, quotas []kv.Quota) (sum uint64) {
	hashPrefix := func(prefix string, isFlagSet bool) uint64 {
		if isFlagSet {
			return ^xxh3.HashString(prefix)
		}
		return xxh3.HashString(prefix)
	}
	for _, grant := range grants {
		sum += replicated.HashNumbers(hashPrefix(grant.Prefix, grant.IsWritable), uint64(grant.User), grant.StartVersion)
		if grant.IsJob {
			sum += replicated.HashNumbers(uint64(grant.User), xxh3.HashString(grant.Prefix))
		}
		if grant.Rate != 0 {
			sum += replicated.HashNumbers(uint64(grant.Rate), uint64(grant.User), xxh3.HashString(grant.Prefix))
		}
	}
	for _, quota := range quotas {
		sum += replicated.HashNumbers(hashPrefix(quota.Prefix, quota.EndsWithGrants), quota.Bytes)
	}
	return sum
}
