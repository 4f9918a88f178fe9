// Package scheduler starts and ends jobs, with the credentials of a scheduler or an administrator.
// It connects to the members, so it needs no broker. Its errors match those of package client.
package scheduler

import (
	"context"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/model/kv"
)

// Job is one attempt of a job.
type Job struct {
	// Prefix ends in "/" and has no empty component, such as "job/42/0/".
	Prefix string
	// User is the Unix user ID that may read and write under Prefix.
	User uint32
	// QuotaBytes bounds the keys and values under Prefix. Zero sets no quota.
	QuotaBytes uint64
}

// Client is safe for concurrent use, and holds no connection between calls. A call retries until its context ends.
// A call takes effect at most once. It can be repeated after any error, client.ErrOutcomeUnknown included,
// unless another call has changed its prefix since. A start fails with client.ErrConditionFailed if an end of an
// overlapping prefix began later and was applied first, and so does an end after such a start.
type Client struct{ members *adminclient.Client }

// NewClient reads a cluster file, and credentials from "rootcast cert issue NAME --scheduler-prefix PREFIX".
// If they have changed, a call reads both again as soon as a member does not answer or refuses the certificate.
func NewClient(clusterFile, credentialsFile string) (*Client, error) {
	members, err := adminclient.LoadWithReload(clusterFile, credentialsFile)
	if err != nil {
		return nil, err
	}
	return &Client{members}, nil
}

// StartJob creates the job's grant and quota at one version. They are usable on every broker when it returns.
// It fails with client.ErrConditionFailed if another user's job within the prefix has not ended.
func (c *Client) StartJob(ctx context.Context, job Job) (client.Token, error) {
	return c.members.ChangePolicy(ctx, kv.PolicyChange{Kind: kv.ChangeStartJob, Prefix: []byte(job.Prefix), User: job.User, Bytes: job.QuotaBytes})
}

// EndJob removes the keys, barriers, grants and quotas under prefix at one version, and the leases whose keys are all under it.
func (c *Client) EndJob(ctx context.Context, prefix string) (client.Token, error) {
	return c.members.ChangePolicy(ctx, kv.PolicyChange{Kind: kv.ChangeEndJob, Prefix: []byte(prefix)})
}

// ListJobs returns a job for each read-write grant below the credentials' prefix, in order of user and then prefix.
// A scheduler that has restarted ends those that no longer run.
func (c *Client) ListJobs(ctx context.Context) (jobs []Job, err error) {
	report, err := c.members.ReadPolicy(ctx)
	quotaBytes := map[string]uint64{}
	for _, usage := range report.Usages {
		quotaBytes[usage.GetPrefix()] = usage.Bytes
	}
	for _, grant := range report.Policy.Grants {
		if grant.IsWritable {
			jobs = append(jobs, Job{Prefix: grant.GetPrefix(), User: grant.User, QuotaBytes: quotaBytes[grant.GetPrefix()]})
		}
	}
	return jobs, err
}
