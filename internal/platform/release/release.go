// Package release identifies this build.
package release

import (
	"fmt"
	"runtime/debug"
	"strings"
)

// Number is the newest release in CHANGELOG.md.
const Number = "0.10.0"

// FormatVersion returns the release number, with the commit's time and hash if go build recorded them:
// "0.2.0+20270108060812.9161cda". That is a semantic version, and also a Debian version that sorts by time.
func FormatVersion() string {
	buildInfo, _ := debug.ReadBuildInfo()
	settings := map[string]string{}
	for _, setting := range buildInfo.Settings {
		settings[setting.Key] = setting.Value
	}
	if settings["vcs.revision"] == "" {
		return Number
	}
	commitTime := strings.NewReplacer("-", "", ":", "", "T", "", "Z", "").Replace(settings["vcs.time"])
	version := fmt.Sprintf("%s+%s.%.7s", Number, commitTime, settings["vcs.revision"])
	if settings["vcs.modified"] == "true" {
		version += ".dirty"
	}
	return version
}
