package adminclient

import (
	"context"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
)

func (c *Client) sendPolicyChanges(ctx context.Context, request admin.ChangePolicyRequest) (token kv.Token, err error) {
	err = c.callLeader(ctx, request, decodeResult(&token))
	return token, err
}

// ReadPolicy returns the grants and the quotas, with every acknowledged change.
func (c *Client) ReadPolicy(ctx context.Context) (report admin.PolicyReport, err error) {
	err = c.callLeader(ctx, admin.ReadPolicyRequest{}, decodeResult(&report))
	// A member omits the empty prefix of the store's quota.
	for index, usage := range report.Usages {
		report.Usages[index].Prefix = admin.NewPrefix(usage.GetPrefix())
	}
	return report, err
}

// DeleteEverything deletes all keys in one commit, if the members have the store storeID.
func (c *Client) DeleteEverything(ctx context.Context, storeID string) (token kv.Token, err error) {
	// The deletion cannot be repeated, so a read first leaves any stalled member.
	if err := c.callLeader(ctx, admin.RosterRequest{}, nil); err != nil {
		return token, err
	}
	err = c.callLeader(ctx, admin.DeleteEverythingRequest{StoreID: storeID}, decodeResult(&token))
	return token, err
}
