package credentials

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// A rotation's state is which of these files exist beside the signing authority's. Nodes trust all that do.
// Each step changes that state atomically, so an interrupted step can be repeated.
const (
	nextAuthorityFileName     = "ca.next.key"
	previousAuthorityFileName = "ca.previous.key"
)

// AddNextAuthority is the first step of a rotation: it creates an authority that is trusted, and does not sign yet.
func AddNextAuthority(directory string) error {
	switch hasNext, hasPrevious, err := readRotationState(directory); {
	case err != nil || hasNext:
		return err
	case hasPrevious:
		return fmt.Errorf("%q exists: finish the last rotation with step drop", filepath.Join(directory, previousAuthorityFileName))
	}
	next, err := NewAuthority()
	if err != nil {
		return err
	}
	return next.save(filepath.Join(directory, nextAuthorityFileName))
}

// PromoteNextAuthority is the second step: the new authority signs, and the old one is still trusted.
func PromoteNextAuthority(directory string) error {
	hasNext, hasPrevious, err := readRotationState(directory)
	switch {
	case err != nil || hasPrevious && !hasNext:
		return err
	case !hasNext:
		return fmt.Errorf("%q does not exist: begin the rotation with step trust", filepath.Join(directory, nextAuthorityFileName))
	case !hasPrevious:
		if err := os.Link(AuthorityPath(directory), filepath.Join(directory, previousAuthorityFileName)); err != nil {
			return err
		}
	}
	return os.Rename(filepath.Join(directory, nextAuthorityFileName), AuthorityPath(directory))
}

// DropPreviousAuthority is the last step: it deletes the old authority.
func DropPreviousAuthority(directory string) error {
	switch hasNext, hasPrevious, err := readRotationState(directory); {
	case err != nil:
		return err
	case hasNext:
		return fmt.Errorf("%q does not sign yet: run step reissue first", filepath.Join(directory, nextAuthorityFileName))
	case hasPrevious:
		return os.Remove(filepath.Join(directory, previousAuthorityFileName))
	}
	return nil
}

func readRotationState(directory string) (hasNext, hasPrevious bool, err error) {
	if _, err := LoadAuthority(directory); err != nil {
		return false, false, err
	}
	// LoadAuthority has reported any other error.
	_, nextErr := os.Stat(filepath.Join(directory, nextAuthorityFileName))
	_, previousErr := os.Stat(filepath.Join(directory, previousAuthorityFileName))
	return !errors.Is(nextErr, fs.ErrNotExist), !errors.Is(previousErr, fs.ErrNotExist), nil
}
