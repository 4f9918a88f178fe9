package kv

// IsJobChange reports whether the kind starts or ends a job.
func (k PolicyChangeKind) IsJobChange() bool { return k == ChangeStartJob || k == ChangeEndJob }

// startJob refuses a prefix that another user's job has not released, because its keys would pass to change.User.
// It also refuses a prefix within such a job, whose user could read and write it. An enclosing grant that is no job's is deliberate.
func (p *Policy) startJob(previous *Policy, change PolicyChange, features PolicyFeatures) error {
	grant := Grant{User: change.User, Prefix: string(change.Prefix), IsWritable: true, IsJob: features.MarksJobs}
	existing, _ := p.grantsByUser.find(grant.getUserKey())
	grant.Rate = existing.Rate // A repeated start keeps an administrator's limit.
	if !existing.IsWritable {
		for other := range p.FindGrantsWithin(grant.Prefix) {
			if other.IsWritable && other.User != grant.User {
				return Errorf(CodeConditionFailed, "user %d has a read-write grant of prefix %q: end that job first", other.User, other.Prefix)
			} else if other.IsJob && other.User != grant.User {
				return Errorf(CodeConditionFailed, "user %d has a job with the prefix %q: end that job first", other.User, other.Prefix)
			}
		}
		for other := range p.FindEnclosingGrants(grant.Prefix) {
			if other.IsJob && other.User != grant.User {
				return Errorf(CodeConditionFailed, "user %d has a job with the enclosing prefix %q: end that job first", other.User, other.Prefix)
			}
		}
	}
	if grant.User != 0 || features.HasRootJobs {
		p.startGrant(previous, grant)
	}
	if change.Bytes > 0 {
		p.putQuota(Quota{Prefix: grant.Prefix, Bytes: change.Bytes})
	}
	return nil
}

func (p *Policy) endJob(prefix string) {
	for grant := range p.FindGrantsWithin(prefix) {
		p.removeGrant(grant)
	}
	for quota := range p.FindQuotasWithin(prefix) {
		p.removeQuota(quota)
	}
}
