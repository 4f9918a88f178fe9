package adminclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// statusTimeout outlasts a member's wait for the status of its peers.
	statusTimeout = 3 * time.Second
	// adoptionTimeout outlasts a broker's backoff between passes over its parents, and its dial of a silent one.
	adoptionTimeout = 8 * time.Second
)

// waitForStore waits until store has a leader, and a majority of its voters serves.
func (c *Client) waitForStore(ctx context.Context, store kv.StoreID) error {
	if !c.pollMembers(ctx, func(_ string, status kv.Status) bool { return isStoreServing(status.Members, store) }) {
		return kv.Errorf(kv.CodeUnavailable, "store %s does not serve", store)
	}
	return nil
}

// pollMembers asks the members in turn for their status, and reports whether one has satisfied isMet before ctx ended.
func (c *Client) pollMembers(ctx context.Context, isMet func(name string, status kv.Status) bool) bool {
	for attempt := 0; ; attempt++ {
		var status kv.Status
		member := c.cluster.Members[attempt%len(c.cluster.Members)]
		attemptCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		err := c.callMember(attemptCtx, member, admin.StatusRequest{}, decodeResult(&status))
		cancel()
		if err == nil && isMet(member.Name, status) {
			return true
		} else if !poll.Sleep(ctx, retryInterval) {
			return false
		}
	}
}

func isStoreServing(members []kv.MemberStatus, store kv.StoreID) bool {
	voters := slices.DeleteFunc(slices.Clone(members), func(member kv.MemberStatus) bool { return !member.IsVoter })
	servingCount, hasLeader := 0, false
	for _, voter := range voters {
		if voter.LogEnd.StoreID == store.String() && (voter.Role == kv.RoleLeader || voter.Role == kv.RoleFollower) {
			servingCount, hasLeader = servingCount+1, hasLeader || voter.Role == kv.RoleLeader
		}
	}
	return hasLeader && servingCount > len(voters)/2
}

// WaitForBrokers waits until every loop of every broker of the cluster file has adopted store, or until no further one has for adoptionTimeout.
// It does not wait for those whose certificates in credentialsDirectory are denied. Both results are in file order.
func (c *Client) WaitForBrokers(ctx context.Context, store kv.StoreID, credentialsDirectory string) (missing, denied []string) {
	deniedNames := c.cluster.ListDeniedNames(credentialsDirectory)
	isMissing := map[string]bool{}
	for index := range c.cluster.Brokers {
		name := c.cluster.Brokers[index].Name
		if _, isDenied := slices.BinarySearch(deniedNames, name); isDenied {
			denied = append(denied, name)
		} else {
			missing, isMissing[name] = append(missing, name), true
		}
	}
	var surveys sync.WaitGroup
	defer surveys.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, answeredLoops := make(chan wire.SurveyResult), wire.AnsweredLoops{}
	for _, member := range c.cluster.Members {
		surveys.Go(func() {
			for ctx.Err() == nil {
				c.surveyMember(ctx, member, store, func(result wire.SurveyResult) {
					if result.State == wire.SurveyAnswered {
						select {
						case results <- result:
						case <-ctx.Done():
						}
					}
				})
				poll.Sleep(ctx, retryInterval)
			}
		})
	}
	timer := time.AfterFunc(adoptionTimeout, cancel)
	defer timer.Stop()
	for len(isMissing) > 0 && ctx.Err() == nil {
		select {
		case result := <-results:
			if isMissing[result.Name] && answeredLoops.AddResult(&result) {
				delete(isMissing, result.Name)
				timer.Reset(adoptionTimeout)
			}
		case <-ctx.Done():
		}
	}
	return slices.DeleteFunc(missing, func(name string) bool { return !isMissing[name] }), denied
}
