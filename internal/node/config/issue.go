package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

// IssueOptions selects the work of IssueCredentials.
type IssueOptions struct {
	// Names defaults to every node, scheduler and the administrator, except those whose certificate is denied,
	// so that copying all files to their nodes gives a compromised machine no valid key.
	Names []string
	// ShouldRenew also replaces valid certificates.
	ShouldRenew bool
	// SchedulerPrefix, unless nil, makes each of Names a scheduler of the jobs below it.
	SchedulerPrefix *string
	// AreAddressesTemporary keeps the members' addresses out of their certificates.
	AreAddressesTemporary bool
}

// IssueCredentials brings the credentials in directory up to date with its authority, and returns
// the number of files that it wrote. A certificate that is missing, denied, expired, or of another issuer or
// role is replaced. Any other is kept, and its file gets the current list of trusted authorities.
func (c *Cluster) IssueCredentials(directory string, options IssueOptions) (_ int, err error) {
	identities, names := c.listIdentities(directory), options.Names
	for _, name := range names {
		if options.SchedulerPrefix != nil {
			identities[name], err = c.describeScheduler(name, *options.SchedulerPrefix)
		} else if identities[name].Role == "" {
			err = fmt.Errorf("cluster file has no node %q", name)
		}
		if err != nil {
			return 0, err
		}
	}
	if len(names) == 0 {
		names = slices.Collect(maps.Keys(identities))
	}
	authority, err := credentials.LoadAuthority(directory)
	if err != nil {
		return 0, err
	}
	if err := authority.CheckExpiry(); err != nil && !authority.IsRotating() {
		return 0, err
	}
	if !c.isAuthorityTrusted(authority, directory) {
		return 0, fmt.Errorf("%q does not trust the authority in %q: restore the right file, or delete the former to issue with this authority",
			credentials.Path(directory, credentials.AdminName), credentials.AuthorityPath(directory))
	}
	var writtenCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		group.Go(func() error {
			updated, err := c.updateCredentials(authority, directory, identities[name], options)
			if updated == nil {
				return err
			}
			writtenCount.Add(1)
			return updated.Save(directory)
		})
	}
	err = group.Wait()
	return int(writtenCount.Load()), err
}

// isAuthorityTrusted detects a ca.key of another cluster, or from before a rotation, which would replace every file
// by one that the nodes refuse. It reports true without an administrator's file.
func (c *Cluster) isAuthorityTrusted(authority *credentials.Authority, directory string) bool {
	reference, err := credentials.LoadIgnoringExpiry(credentials.Path(directory, credentials.AdminName))
	if err != nil {
		return true
	}
	if reference.Generation >= c.denials.GetMinGeneration(credentials.AdminName) {
		return authority.IsTrustedBy(reference)
	}
	// A rotation does not update a denied file.
	for _, name := range slices.Sorted(maps.Keys(c.listRoles())) {
		if loaded, err := credentials.LoadIgnoringExpiry(credentials.Path(directory, name)); err == nil && loaded.Generation >= c.denials.GetMinGeneration(name) {
			return authority.IsTrustedBy(loaded)
		}
	}
	return authority.IsTrustedBy(reference)
}

// updateCredentials returns nil if the file of identity is up to date.
func (c *Cluster) updateCredentials(
	authority *credentials.Authority, directory string, identity event.Peer, options IssueOptions,
) (*credentials.Credentials, error) {
	minGeneration := c.denials.GetMinGeneration(identity.Name)
	var generation uint32
	current, err := credentials.LoadIgnoringExpiry(credentials.Path(directory, identity.Name))
	if err == nil {
		generation = current.Generation
	}
	switch isDenied := generation < minGeneration; {
	case isDenied && len(options.Names) == 0:
		return nil, nil
	case isDenied || options.ShouldRenew || errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, fmt.Errorf(`%w; replace it with "rootcast cert issue --renew %s"`, err, identity.Name)
	case current.Identity == identity && authority.HasIssued(current):
		// An expired authority can replace nothing. The next step of its rotation does.
		if time.Now().Before(current.GetExpiry().Certificate) || authority.CheckExpiry() != nil {
			return authority.UpdateTrust(current)
		}
	}
	// Until a denial, the machine of the previous certificate can still act as the member.
	var address string
	if err == nil && generation >= minGeneration {
		address = current.GetMemberAddress()
	}
	if member, err := c.FindMember(identity.Name); err == nil && !options.AreAddressesTemporary {
		address = cmp.Or(address, member.Address)
	}
	return authority.IssueIdentity(identity, max(generation, minGeneration), address)
}

// ListDeniedNames returns, in order, the names that have a denial and no accepted credentials in directory.
func (c *Cluster) ListDeniedNames(directory string) (names []string) {
	for name := range c.listIdentities(directory) {
		if c.denials.GetMinGeneration(name) == 0 {
			continue
		}
		if loaded, err := credentials.LoadIgnoringExpiry(credentials.Path(directory, name)); err != nil || loaded.Generation < c.denials.GetMinGeneration(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// listRoles returns the role of every node and of the administrator, by name.
func (c *Cluster) listRoles() map[string]event.Role {
	roles := map[string]event.Role{credentials.AdminName: event.RoleAdmin}
	for _, member := range c.Members {
		roles[member.Name] = event.RoleMember
	}
	for _, broker := range c.Brokers {
		roles[broker.Name] = event.RoleBroker
	}
	return roles
}
