package main

import (
	"cmp"
	"errors"
	"fmt"
	"go/constant"
	"go/importer"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
)

// The packages that define the constants, relative to the module.
const (
	kvPackage        = "internal/model/kv"
	wirePackage      = "internal/model/wire"
	valueHashPackage = "internal/model/tree/valuehash"
	eventPackage     = "internal/platform/event"
	retryPackage     = "internal/client/retry"
	corePackage      = "internal/client/clientcore"
	clientPackage    = "client"
)

// goSource evaluates the module's constants, including unexported ones. A failed lookup returns nothing and adds to err.
type goSource struct {
	importer types.Importer
	err      error
}

func newGoSource() *goSource {
	return &goSource{importer: importer.ForCompiler(token.NewFileSet(), "source", nil)}
}

func (s *goSource) listConstants(packagePath string) (constants []*types.Const) {
	imported, err := s.importer.Import("holloway.example/rootcast/" + packagePath)
	if err != nil {
		s.err = cmp.Or(s.err, err)
		return nil
	}
	for _, name := range imported.Scope().Names() {
		if definition, isConstant := imported.Scope().Lookup(name).(*types.Const); isConstant {
			constants = append(constants, definition)
		}
	}
	return constants
}

// findConstants returns the constants with the space-separated names, in that order.
func (s *goSource) findConstants(packagePath, names string) (found []*types.Const) {
	constants := s.listConstants(packagePath)
	for name := range strings.FieldsSeq(names) {
		if index := slices.IndexFunc(constants, func(c *types.Const) bool { return c.Name() == name }); index >= 0 {
			found = append(found, constants[index])
		} else {
			s.err = errors.Join(s.err, fmt.Errorf("package %s has no constant %s", packagePath, name))
		}
	}
	return found
}

// listEnumeration returns the constants of the type typeName whose names start with prefix, ordered by value.
func (s *goSource) listEnumeration(packagePath, typeName, prefix string) []*types.Const {
	constants := slices.DeleteFunc(s.listConstants(packagePath), func(c *types.Const) bool {
		return !strings.HasSuffix(c.Type().String(), "."+typeName) || !strings.HasPrefix(c.Name(), prefix)
	})
	if len(constants) == 0 {
		s.err = errors.Join(s.err, fmt.Errorf("package %s has no constants %s* of type %s", packagePath, prefix, typeName))
	}
	slices.SortStableFunc(constants, func(left, right *types.Const) int { return cmp.Compare(getUint(left), getUint(right)) })
	return constants
}

func getUint(c *types.Const) uint64 {
	value, _ := constant.Uint64Val(constant.ToInt(c.Val()))
	return value
}

var wordBoundary = regexp.MustCompile(`([a-z])([A-Z])|([A-Z])([A-Z][a-z])`)

// formatMacroName converts maxTTLBytes to MAX_TTL_BYTES.
func formatMacroName(name string) string {
	return strings.ToUpper(wordBoundary.ReplaceAllString(name, "${1}${3}_${2}${4}"))
}
