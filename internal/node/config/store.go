package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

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
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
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
		return fmt.Errorf("cluster file %q: %w", path, err)
	}
	return replaceFile(path, text)
}

// replaceFile keeps the mode and the owner of the file at path, which may be all that lets a node on this machine read it.
func replaceFile(path string, contents []byte) error {
	var previous unix.Stat_t
	if err := unix.Stat(path, &previous); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // It only removes the temporary file after an error.
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Chown(int(previous.Uid), int(previous.Gid))); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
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
