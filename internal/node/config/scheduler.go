package config

import (
	"fmt"
	"os"
	"strings"
	"unicode/utf8"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

// listIdentities returns by name the identity of every node, of the administrator, and of each scheduler that
// has credentials in directory. The cluster file does not list schedulers.
func (c *Cluster) listIdentities(directory string) map[string]event.Peer {
	identities := map[string]event.Peer{}
	for name, role := range c.listRoles() {
		identities[name] = event.Peer{Role: role, Name: name}
	}
	for _, loaded := range loadCredentialsExcept(directory, func(name string) bool { return identities[name].Role != "" }) {
		if loaded.Identity.Role == event.RoleScheduler {
			identities[loaded.Identity.Name] = loaded.Identity
		}
	}
	return identities
}

// loadCredentialsExcept returns, in name order, the readable credentials in directory whose names fail isSkipped.
func loadCredentialsExcept(directory string, isSkipped func(name string) bool) (all []*credentials.Credentials) {
	files, _ := os.ReadDir(directory) // An unreadable directory fails when its authority is loaded.
	for _, file := range files {
		name, isCredentials := strings.CutSuffix(file.Name(), ".pem")
		if !isCredentials || isSkipped(name) {
			continue
		}
		if loaded, err := credentials.LoadIgnoringExpiry(credentials.Path(directory, name)); err == nil && loaded.Identity.Name == name {
			all = append(all, loaded)
		}
	}
	return all
}

// describeScheduler returns the identity of a scheduler that manages the jobs below prefix.
func (c *Cluster) describeScheduler(name, prefix string) (event.Peer, error) {
	for other, role := range c.listRoles() {
		if strings.EqualFold(other, name) {
			return event.Peer{}, fmt.Errorf("scheduler name %q is taken by %s %q", name, role, other)
		}
	}
	if !isHostName(name) || !utf8.ValidString(prefix) {
		return event.Peer{}, fmt.Errorf("scheduler name is %q and prefix is %q: expected a host name and UTF-8", name, prefix)
	}
	return event.Peer{Role: event.RoleScheduler, Name: name, Prefix: prefix}, kv.ValidatePrefix(prefix)
}
