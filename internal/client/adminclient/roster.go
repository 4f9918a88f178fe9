package adminclient

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/node/rosterfile"
	"holloway.example/rootcast/internal/platform/event"
)

// rosterCache holds what the copies of a Client have learned from the store. It is safe for concurrent use.
type rosterCache struct {
	current atomic.Pointer[wire.Roster]
	// lastStamp, which may be nil, is never replaced by one below its MinGeneration.
	lastStamp atomic.Pointer[admin.RosterStamp]
	// file has no Path if nothing is saved.
	file       rosterfile.File
	isUnsaved  atomic.Bool
	fetchMutex sync.Mutex
}

// loadFile uses the roster beside credentialsFile. An edit of the members in the cluster file is a decision, so it overrides that roster.
func (r *rosterCache) loadFile(cluster *config.Cluster, credentialsFile string) {
	r.file = rosterfile.File{
		Path:  strings.TrimSuffix(credentialsFile, filepath.Ext(credentialsFile)) + rosterfile.Extension,
		Scope: fmt.Sprintf("%s %.8x", cluster.StoreID, sha256.Sum256(fmt.Append(nil, cluster.StoreGeneration, cluster.Members))),
	}
	saved, _ := r.file.Load() // The next reply replaces an unusable file.
	r.current.Store(saved)
}

// listMembers returns the store's members as far as they are known. withFormer appends those that only the cluster file lists.
func (c *Client) listMembers(withFormer bool) (members []config.Member) {
	for _, learned := range c.roster.current.Load().ListMembers(c.cluster.StoreGeneration) {
		var fileAddress string
		if listed, err := c.cluster.FindMember(learned.Name); err == nil {
			fileAddress = listed.Address
		}
		members = append(members, config.Member{Name: learned.Name, Address: learned.SelectAddress(fileAddress)})
	}
	if members != nil && !withFormer {
		return members
	}
	for _, listed := range c.cluster.Members {
		if !slices.Contains(members, config.Member{Name: listed.Name, Address: listed.Address}) {
			members = append(members, listed)
		}
	}
	return members
}

// buildCondition keeps request from a replaced store. Like a broker, the client never goes back while it runs, nor below its saved roster's minimum.
func (c *Client) buildCondition(request admin.Request) admin.StoreCondition {
	switch request.(type) {
	case admin.StatusRequest, admin.ForceRequest, admin.RestoreRequest: // They serve the replacement of a store.
		return admin.StoreCondition{}
	}
	condition := admin.StoreCondition{Store: c.boundStore, MinGeneration: c.roster.current.Load().GetMinGeneration()}
	if stamp := c.roster.lastStamp.Load(); stamp != nil && stamp.AcceptsCondition {
		condition.MinGeneration = max(condition.MinGeneration, stamp.MinGeneration)
		switch request.(type) {
		case timedPreparation, admin.ChangePolicyRequest, admin.ReadPolicyRequest, admin.BackupRequest: // A sole voter must accept those that add the others.
			condition.NeedsSeveralVoters = c.expectsSeveralVoters()
		case admin.DenyRequest:
			condition.NeedsSeveralVoters = c.isStandaloneDenial && c.expectsSeveralVoters()
		}
	}
	return condition
}

// expectsSeveralVoters reports whether the cluster file lists more than one voter. A saved roster has no roles, and may be of a lost store.
func (c *Client) expectsSeveralVoters() bool {
	voterCount := 0
	for _, member := range c.cluster.Members {
		if !member.IsLearner {
			voterCount++
		}
	}
	return voterCount > 1
}

// recordStamp reports false for the stamp of a replaced store.
func (r *rosterCache) recordStamp(stamp *admin.RosterStamp) bool {
	for {
		last := r.lastStamp.Load()
		if stamp.Generation < r.current.Load().GetMinGeneration() || last != nil && stamp.Generation < last.MinGeneration {
			return false
		} else if r.lastStamp.CompareAndSwap(last, stamp) {
			return true
		}
	}
}

// followStamp fetches the roster from leader if stamp is ahead, and not of an unexpected sole voter. It ignores failures, because each later reply repeats the stamp.
func (c *Client) followStamp(ctx context.Context, leader config.Member, stamp admin.RosterStamp) {
	if stamp.Store == 0 || !c.roster.recordStamp(&stamp) || stamp.IsSoleBootstrap && c.expectsSeveralVoters() {
		return
	}
	known := c.roster.current.Load()
	isAsInFile := known == nil && stamp.Version == 0 && stamp.Generation == c.cluster.StoreGeneration
	// The lock also stops the recursion.
	if isAsInFile || !known.IsOutdatedBy(&wire.Roster{Store: stamp.Store, Version: stamp.Version, IsBootstrapped: stamp.IsBootstrapped}) || !c.roster.fetchMutex.TryLock() {
		return
	}
	defer c.roster.fetchMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	fetched := new(wire.Roster)
	if c.callMember(ctx, leader, admin.RosterRequest{}, decodeResult(fetched)) != nil || fetched.Store != stamp.Store {
		return
	}
	fetched.IsBootstrapped = stamp.IsBootstrapped
	c.roster.current.Store(c.roster.current.Load().Follow(fetched))
	c.roster.isUnsaved.Store(c.roster.file.Path != "")
}

// save repeats a failed save. In a read-only directory, each process learns again.
func (r *rosterCache) save() {
	if r.isUnsaved.Load() && r.fetchMutex.TryLock() {
		defer r.fetchMutex.Unlock()
		roster := r.current.Load()
		r.isUnsaved.Store(roster != nil && r.file.Save(roster) != nil)
	}
}

// learnRoster is for a command that would not otherwise reach the leader. It ignores failures.
func (c *Client) learnRoster(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	_ = c.callLeader(ctx, admin.RosterRequest{}, nil)
}

// ListMemberNames asks the leader, and binds c to its store. It fails unless the store's feature level allows spares, replacements and denials.
func (c *Client) ListMemberNames(ctx context.Context) ([]string, error) {
	roster := new(wire.Roster)
	err := c.callLeader(ctx, admin.RosterRequest{}, decodeResult(roster))
	c.bindStore()
	return wire.ListNames(roster.Members), err
}

// LoadWithAuthority returns a Client that authenticates with the authority's key, so it works without a valid admin.pem.
// It applies no denial to the members, because the leader may be the subject of DenyInStore. It fails unless the store supports that call.
// remover, unless nil, has removed a member, and confines the client to the store in which it did.
func LoadWithAuthority(ctx context.Context, clusterFile string, remover *Client) (*Client, error) {
	cluster, err := config.Load(clusterFile)
	if err != nil {
		return nil, err
	}
	authority, err := credentials.LoadAuthority(config.CredentialsDirectory(clusterFile))
	if err != nil {
		return nil, err
	}
	issued, err := authority.Issue(admin.AuthorityName, event.RoleAdmin, 0)
	if err != nil {
		return nil, err
	}
	c := New(cluster, issued)
	c.isStandaloneDenial = remover == nil
	if reports := c.collectReports(ctx); !slices.ContainsFunc(reports, func(report memberReport) bool { return report.err == nil }) {
		return nil, fmt.Errorf("no member answers (%s: %w)", reports[0].Name, reports[0].err)
	}
	if _, err := c.ListMemberNames(ctx); err != nil {
		return nil, err
	}
	if remover != nil {
		c.boundStore = cmp.Or(remover.boundStore, c.boundStore)
	}
	return c, nil
}

// DenyInStore makes the store deny what the cluster file denies of names. c is from LoadWithAuthority.
func (c *Client) DenyInStore(ctx context.Context, names []string) error {
	var request admin.DenyRequest
	denials := c.cluster.ListDenials()
	for _, name := range names {
		request.Denials = append(request.Denials, wire.Denial{Name: name, MinGeneration: denials.GetMinGeneration(name)})
	}
	_, err := c.completeChange(ctx, request, func(string) {})
	return err
}
