package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/platform/poll"
)

// divergenceDuration is how long the load runs so that two nodes, or two copies of a disk, differ.
const divergenceDuration = 500 * time.Millisecond

func (f *activeFault) damageDisk(ctx context.Context) {
	defer f.lockDamage(ctx, f.target)()
	defer lockNodes(f.target)()
	if f.Damage == RollBack {
		f.copyDataDirectory(f.target)
		poll.Sleep(ctx, divergenceDuration)
	}
	f.target.killProcess()
	f.applyDamage(f.target)
	poll.Sleep(ctx, f.Duration)
	f.target.startProcess()
}

func (f *activeFault) damageQuorum(ctx context.Context) {
	others := f.drawMembers(len(f.members)-1, f.target)
	lagging, damaged := others[:len(others)/2], others[len(others)/2]
	current := append(slices.Clone(others[len(lagging):]), f.target)
	defer f.lockDamage(ctx, damaged)()
	defer lockNodes(f.members...)()
	f.logEvent("%q lag", listNames(lagging))
	partition := &devcluster.Rule{Matches: matchBoundary(listNames(lagging)...), IsBlocked: true}
	heal := f.network.AddRule(partition)
	if f.Damage == RollBack {
		f.copyDataDirectory(damaged)
	}
	f.load.waitForCommit(ctx, f.Duration)
	poll.Sleep(ctx, divergenceDuration)
	for _, member := range current {
		member.killProcess()
	}
	f.network.ResetConnections(partition.Matches)
	heal()
	f.applyDamage(damaged)
	damaged.startProcess()
	// No commit can succeed now. If one does, the checker finds the commits that it replaced.
	f.load.waitForCommit(ctx, f.Duration)
	for _, member := range current[1:] {
		member.startProcess()
	}
}

func (f *activeFault) wipeMinority(ctx context.Context) {
	others := f.drawMembers(len(f.members)/2-1, f.target)
	wiped := slices.DeleteFunc(slices.Clone(f.members), func(member *node) bool {
		return member != f.target && !slices.Contains(others, member)
	})
	defer f.lockDamage(ctx, wiped...)()
	defer lockNodes(wiped...)()
	f.Damage, f.RemovesWitness = Wipe, f.random.IntN(2) == 0
	for _, member := range wiped {
		member.killProcess()
		f.applyDamage(member)
	}
	for _, member := range wiped {
		poll.Sleep(ctx, f.Duration/time.Duration(len(wiped)))
		member.startProcess()
	}
}

// lockDamage keeps the run within the fault model of package rejoin: no other disk
// is damaged until unlock, which waits until members have recovered. Other faults continue.
func (f *activeFault) lockDamage(ctx context.Context, members ...*node) (unlock func()) {
	f.damageMutex.Lock()
	names := listNames(members)
	return func() {
		defer f.damageMutex.Unlock()
		err := f.load.monitor.waitForStatus(ctx, func(status client.Status) (err error) {
			for _, member := range status.Members {
				if slices.Contains(names, member.Name) {
					err = errors.Join(err, checkMemberServes(member))
				}
			}
			return err
		})
		if err != nil {
			f.reportFailure(fmt.Errorf("recovery from %s: %w", f.Kind, err))
		}
	}
}

func getCopyDirectory(member *node) string { return member.DataDirectory + ".copy" }

// copyDataDirectory takes the copy that RollBack restores, like a snapshot of a running machine's disk.
func (f *activeFault) copyDataDirectory(member *node) {
	f.reportFailure(member.Pause())
	copyFiles := func() error {
		return errors.Join(os.RemoveAll(getCopyDirectory(member)), os.CopyFS(getCopyDirectory(member), os.DirFS(member.DataDirectory)))
	}
	err := copyFiles()
	if errors.Is(err, fs.ErrNotExist) {
		// A rename or removal was in progress when the signal arrived.
		err = copyFiles()
	}
	f.reportFailure(errors.Join(err, member.Resume()))
}

// applyDamage changes the files of a member that is down.
func (f *activeFault) applyDamage(member *node) {
	f.logEvent("%s of %s", f.Damage, member.Name)
	switch f.Damage {
	case Wipe:
		f.reportFailure(os.RemoveAll(member.DataDirectory))
	case RollBack:
		f.reportFailure(errors.Join(os.RemoveAll(member.DataDirectory), os.Rename(getCopyDirectory(member), member.DataDirectory)))
	default:
		f.reportFailure(f.damageFile(member.DataDirectory))
	}
	if f.RemovesWitness {
		member.removeWitness()
	}
}

// damageFile changes the manifest, a checkpoint or a log segment.
func (f *activeFault) damageFile(directory string) error {
	pattern := drawElement(f.random, []string{"MANIFEST", "checkpoint-*", "log-*", "log-*", "log-*"})
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if err != nil || len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("directory %q has no file that matches %q", directory, pattern))
	}
	// Half of the draws select the newest file, whose damage can resemble a torn write.
	path := drawElement(f.random, []string{drawElement(f.random, paths), paths[len(paths)-1]})
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// The zeros at the end of a segment hold no data.
	usedBytes := len(contents)
	for usedBytes > 0 && contents[usedBytes-1] == 0 {
		usedBytes--
	}
	offset := f.random.IntN(max(usedBytes, 1))
	f.logEvent("%s at offset %d of %d in %s", f.Damage, offset, usedBytes, path)
	switch {
	case f.Damage == RemoveFile || len(contents) == 0:
		return os.Remove(path)
	case f.Damage == Truncate:
		return os.Truncate(path, int64(offset))
	default:
		contents[offset] ^= 1 << f.random.IntN(8)
		return os.WriteFile(path, contents, 0o600)
	}
}
