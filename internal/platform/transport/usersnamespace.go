package transport

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
)

// defaultOverflowUID is the kernel's default, for a process from which /proc/sys is hidden.
const defaultOverflowUID = 65534

// getOverflowUID returns the ID that the kernel reports for every user without one in this
// process's user namespace, and whether such users may exist. They may if uid_map is unreadable.
var getOverflowUID = sync.OnceValues(func() (uid uint32, hasUnmappedUsers bool) {
	text, _ := os.ReadFile("/proc/sys/kernel/overflowuid")
	number, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 32)
	if err != nil {
		number = defaultOverflowUID
	}
	uidMap, _ := os.ReadFile("/proc/self/uid_map")
	return uint32(number), countMappedUsers(string(uidMap)) < math.MaxUint32
})

// countMappedUsers sums the sizes of the ranges of a uid_map, which never overlap. See user_namespaces(7).
func countMappedUsers(uidMap string) (userCount uint64) {
	for line := range strings.Lines(uidMap) {
		var innerStart, outerStart, size uint64
		if _, err := fmt.Sscan(line, &innerStart, &outerStart, &size); err == nil {
			userCount += size
		}
	}
	return userCount
}

// isAmbiguousUID reports whether the kernel may report uid for more than one user.
func isAmbiguousUID(uid uint32) bool {
	overflowUID, hasUnmappedUsers := getOverflowUID()
	return hasUnmappedUsers && uid == overflowUID
}

// CheckOwnUID returns an error if ReadPeerUID cannot distinguish the process's own user from others.
func CheckOwnUID() error {
	if uid := uint32(os.Geteuid()); isAmbiguousUID(uid) {
		return fmt.Errorf("the process runs as the overflow UID %d, which also stands for every user that /proc/self/uid_map omits: "+
			"run it as another user, or outside the user namespace", uid)
	}
	return nil
}
