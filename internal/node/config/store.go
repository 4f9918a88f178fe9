package config

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"holloway.example/rootcast/internal/node/credentials"
	"holloway.example/rootcast/internal/platform/event"
)

// maxStoreGeneration is exact in JSON, and leaves room for every later generation.
const maxStoreGeneration = 1 << 53

var storeGenerationPattern = regexp.MustCompile(`(?im)^[ \t]*["']?store_generation["']?[ \t]*=[^#\r\n]*\w`)

// FormatStoreGeneration returns the line of a cluster file that names generation.
func FormatStoreGeneration(generation uint64) string {
	return fmt.Sprintf("store_generation = %d", generation)
}

// SetStoreGeneration atomically makes the cluster file at path name generation, and keeps all its other text.
func SetStoreGeneration(path string, generation uint64) error {
	return editFile(path, func(contents []byte) ([]byte, error) {
		line := FormatStoreGeneration(generation)
		const byteOrderMark = "\ufeff"
		text := bytes.TrimPrefix(contents, []byte(byteOrderMark))
		switch {
		case storeGenerationPattern.Match(text):
			text = storeGenerationPattern.ReplaceAllLiteral(text, []byte(line))
		case bytes.Contains(text, []byte("\r\n")):
			text = slices.Concat([]byte(line+"\r\n"), text)
		default:
			text = slices.Concat([]byte(line+"\n"), text)
		}
		if _, err := Parse(text); err != nil {
			return nil, fmt.Errorf("cluster file %q: %w", path, err)
		}
		return text, nil
	})
}

// ListOmittedMembers returns the machines that can act as members, and that the cluster file lacks: each has
// a certificate in directory that is not denied, for a name that is no member or for another address.
// An address is empty if its certificate is from release 0.8.0 or earlier.
func (c *Cluster) ListOmittedMembers(directory string) (omitted []Member) {
	roles := c.listRoles()
	for _, loaded := range loadCredentialsExcept(directory, func(name string) bool { return roles[name] == event.RoleBroker }) {
		machine := Member{Name: loaded.Identity.Name, Address: loaded.GetMemberAddress()}
		if loaded.Identity.Role != event.RoleMember || loaded.Generation < c.denials.GetMinGeneration(machine.Name) {
			continue
		}
		if listed, err := c.FindMember(machine.Name); err != nil || machine.Address != "" && normalizeAddress(machine.Address) != normalizeAddress(listed.Address) {
			omitted = append(omitted, machine)
		}
	}
	return omitted
}

// ListUndeniedMembers returns those of names whose newest certificate is not denied. Each must be, or have been, a member's name.
func (c *Cluster) ListUndeniedMembers(directory string, names []string) (undenied []string, err error) {
	roles := c.listRoles()
	for _, name := range names {
		role, generation := roles[name], uint32(0)
		if loaded, err := credentials.LoadIgnoringExpiry(credentials.Path(directory, name)); err == nil {
			role, generation = loaded.Identity.Role, loaded.Generation
		}
		if role != event.RoleMember && (role != "" || !c.HasDenial(name)) {
			return nil, fmt.Errorf("the cluster file has no member %q, and %q has no member's credentials of that name", name, directory)
		} else if generation >= c.denials.GetMinGeneration(name) {
			undenied = append(undenied, name)
		}
	}
	return undenied, nil
}
