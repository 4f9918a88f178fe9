package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/node/config"
)

// A change record is an empty file beside the administrator's credentials. It holds what the cluster file cannot, since release 0.9.0 refuses new keys.
const (
	// removalSuffix follows a member's name from the start of its removal, or of a voter's while it has no vote,
	// until "member add" or "member replace" ends with it as a voter. An old log's vote for that name may be gone.
	removalSuffix = ".removed"
	// replacementInfix joins NEW and OLD until "member replace" has ended.
	replacementInfix = ".replaces_"
)

// changeRecords are those of the members in a cluster file.
type changeRecords struct {
	command   *cobra.Command
	cluster   *config.Cluster
	directory string
}

func openChangeRecords(command *cobra.Command) (changeRecords, error) {
	cluster, err := config.Load(getClusterFile(command))
	return changeRecords{command, cluster, findCredentialsDirectory(command)}, err
}

func (r changeRecords) hasRecord(fileName string) bool {
	_, err := os.Lstat(filepath.Join(r.directory, fileName))
	return err == nil
}

// createRecord reports whether the record is new. A read-only directory must not prevent the change of a member.
func (r changeRecords) createRecord(fileName string) (isNew bool) {
	if r.hasRecord(fileName) {
		return false
	}
	err := os.WriteFile(filepath.Join(r.directory, fileName), nil, 0o600)
	if err == nil {
		err = syncDirectories(r.directory)
	}
	if err != nil {
		r.command.PrintErrf("Warning: later commands will not know of this change: %v\n", err)
	}
	return true
}

func (r changeRecords) deleteRecord(fileName string) {
	if err := os.Remove(filepath.Join(r.directory, fileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.command.PrintErrf("Warning: %v\n", err)
	}
}

// recordRemoval ignores a name that the cluster file lacks.
func (r changeRecords) recordRemoval(name string) (isNew bool) {
	_, err := r.cluster.FindMember(name)
	return err == nil && r.createRecord(name+removalSuffix)
}

// recordLostVotes records the removal of name, and returns the names whose records are new. If name has a vote or may get one,
// that vote may be from any listed member that roles shows without one. Afterwards, every possible voter without a record is a voter.
func (r changeRecords) recordLostVotes(name string, roles admin.ChangeProgress) (newNames []string) {
	canVote := slices.Contains(roles.Voters, name) || slices.Contains(roles.Spares, name)
	for _, member := range r.cluster.Members {
		hasVote := slices.Contains(roles.Voters, member.Name) && member.Name != roles.Outgoing
		if (member.Name == name || canVote && !hasVote) && r.recordRemoval(member.Name) {
			newNames = append(newNames, member.Name)
		}
	}
	return newNames
}

// recordReplacement ignores an oldName that the cluster file lacks.
func (r changeRecords) recordReplacement(oldName, name string) {
	if _, err := r.cluster.FindMember(oldName); err == nil {
		r.createRecord(name + replacementInfix + oldName)
	}
}

// recordAddition covers a removal that left no record here.
func (r changeRecords) recordAddition(name string) {
	if r.cluster.HasDenial(name) {
		r.recordRemoval(name)
	}
}

// recordVoters deletes the records of the voters in roles, unless one may have its vote from a replaced member that the cluster file still lists.
// It first records each other member from which they may have their votes.
func (r changeRecords) recordVoters(roles admin.ChangeProgress) {
	if slices.ContainsFunc(r.cluster.Members, func(member config.Member) bool { return r.findPredecessor(member.Name) != "" }) {
		return
	}
	for _, name := range roles.Voters {
		if name != roles.Outgoing && r.hasRecord(name+removalSuffix) {
			r.recordLostVotes(name, roles)
			r.deleteRecord(name + removalSuffix)
		}
	}
}

func (r changeRecords) listRemovedNames() (names []string) {
	for _, member := range r.cluster.Members {
		if r.hasRecord(member.Name + removalSuffix) {
			names = append(names, member.Name)
		}
	}
	return names
}

// findPredecessor returns the listed member whose replacement by name is unfinished, or "".
func (r changeRecords) findPredecessor(name string) string {
	for _, member := range r.cluster.Members {
		if r.hasRecord(name + replacementInfix + member.Name) {
			return member.Name
		}
	}
	return ""
}

// deleteReplacements follows the removal of name.
func (r changeRecords) deleteReplacements(name string) {
	entries, _ := os.ReadDir(r.directory) // An unreadable directory has no records.
	for _, entry := range entries {
		if newName, oldName, isRecord := strings.Cut(entry.Name(), replacementInfix); isRecord && (newName == name || oldName == name) {
			r.deleteRecord(entry.Name())
		}
	}
}

// deleteAllRecords follows a restore, whose store starts with the members of the cluster file.
func (r changeRecords) deleteAllRecords() {
	for _, member := range r.cluster.Members {
		r.deleteRecord(member.Name + removalSuffix)
		r.deleteReplacements(member.Name)
	}
}
