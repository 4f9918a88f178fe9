version: "2"

run:
  allow-parallel-runners: true

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [holloway.example/rootcast]

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - funlen
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
    - wastedassign
  exclusions:
    presets: [std-error-handling]
  settings:
    funlen:
      lines: 80
      statements: -1
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: file-length-limit
          arguments: [{max: 500, skipComments: true, skipBlankLines: true}]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
    # The direction of imports. Each rule denies the whole module, and then allows the lower layers.
    depguard:
      rules:
        foundation:
          list-mode: lax
          files: ["**/internal/platform/{bootclock,budget,event,histogram,logqueue,mutation,poll,prefetch,rawio,release}/*.go", "**/internal/model/{kv,fingerprint,usage}/*.go", "!$test"]
          deny: &module
            - pkg: holloway.example/rootcast
              desc: a package may import only the layers below it
        processes:
          list-mode: lax
          files: ["**/internal/platform/proctree/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/platform/bootclock
        data:
          list-mode: lax
          files: ["**/internal/{platform/slab,model/prefixset,model/tree,model/wire,model/admin,member/storage,member/recovery/rejoin,node/credentials,node/rosterfile,client/retry}/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/model/tree/valuehash
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/model/prefixset
            - holloway.example/rootcast/internal/platform/mutation
            - holloway.example/rootcast/internal/platform/prefetch
            - holloway.example/rootcast/internal/member/recovery/rejoin
            - holloway.example/rootcast/internal/platform/slab
            - holloway.example/rootcast/internal/model/usage
            - holloway.example/rootcast/internal/model/wire
        state:
          list-mode: lax
          files: ["**/internal/state/**", "**/internal/{broker/cache,platform/flow,server}/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/platform/budget
            - holloway.example/rootcast/internal/state/
            - holloway.example/rootcast/internal/platform/histogram
            - holloway.example/rootcast/internal/platform/flow
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/model/prefixset
            - holloway.example/rootcast/internal/platform/mutation
            - holloway.example/rootcast/internal/model/fingerprint
            - holloway.example/rootcast/internal/platform/prefetch
            - holloway.example/rootcast/internal/model/tree
            - holloway.example/rootcast/internal/model/usage
            - holloway.example/rootcast/internal/model/wire
        # Only statemachine joins the subjects of the replicated state.
        state-subjects:
          list-mode: lax
          files: ["**/internal/state/**", "!**/internal/state/statemachine/*.go", "!$test"]
          deny:
            - {pkg: holloway.example/rootcast/internal/state, desc: "a subject may use only package replicated, and the write sets of txn"}
          allow:
            - holloway.example/rootcast/internal/state/replicated
            - holloway.example/rootcast/internal/state/txn
        network:
          list-mode: lax
          files: ["**/internal/{platform/transport,node/config,client/clientcore}/*.go", "${config-path}/client/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/platform/bootclock
            - holloway.example/rootcast/internal/platform/budget
            - holloway.example/rootcast/internal/client/clientcore
            - holloway.example/rootcast/internal/node/credentials
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/platform/flow
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/platform/mutation
            - holloway.example/rootcast/internal/platform/prefetch
            - holloway.example/rootcast/internal/platform/rawio
            - holloway.example/rootcast/internal/client/retry
            - holloway.example/rootcast/internal/model/tree/valuehash
            - holloway.example/rootcast/internal/model/usage
            - holloway.example/rootcast/internal/model/wire
        member:
          list-mode: lax
          files: ["**/internal/member/**", "!**/internal/member/{frontend,memory}/**", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/member/
            - holloway.example/rootcast/internal/platform/budget
            - holloway.example/rootcast/internal/platform/histogram
            - holloway.example/rootcast/internal/platform/flow
            - holloway.example/rootcast/internal/model/admin$
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/platform/mutation
            - holloway.example/rootcast/internal/state/
            - holloway.example/rootcast/internal/model/tree
            - holloway.example/rootcast/internal/model/wire
        frontend:
          list-mode: lax
          files: ["**/internal/member/frontend/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/platform/budget
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/platform/flow
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/member
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/state/
            - holloway.example/rootcast/internal/model/tree
            - holloway.example/rootcast/internal/model/wire
        broker:
          list-mode: lax
          files: ["**/internal/broker/**", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/broker/
            - holloway.example/rootcast/internal/platform/prefetch
            - holloway.example/rootcast/internal/platform/budget
            - holloway.example/rootcast/internal/platform/flow
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/platform/mutation
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/platform/transport
            - holloway.example/rootcast/internal/model/fingerprint
            - holloway.example/rootcast/internal/model/tree
            - holloway.example/rootcast/internal/model/usage
            - holloway.example/rootcast/internal/model/wire
        gateway:
          list-mode: lax
          files: ["**/internal/gateway/*/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/platform/budget
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/model/prefixset
            - holloway.example/rootcast/internal/platform/poll
            - holloway.example/rootcast/internal/platform/proctree
            - holloway.example/rootcast/internal/platform/rawio
            - holloway.example/rootcast/internal/platform/transport
        adminclient:
          list-mode: lax
          files: ["**/internal/client/adminclient/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/node/rosterfile
            - holloway.example/rootcast/internal/model/admin$
            - holloway.example/rootcast/internal/member/backup
            - holloway.example/rootcast/internal/node/config
            - holloway.example/rootcast/internal/node/credentials
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/platform/poll
            - holloway.example/rootcast/internal/member/recovery/rejoin
            - holloway.example/rootcast/internal/model/wire
        scheduler:
          list-mode: lax
          files: ["${config-path}/scheduler/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/client/adminclient
            - holloway.example/rootcast/internal/model/kv
        monitor:
          list-mode: lax
          files: ["**/internal/node/monitor/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/platform/histogram
            - holloway.example/rootcast/internal/broker
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/platform/logqueue
            - holloway.example/rootcast/internal/member
            - holloway.example/rootcast/internal/platform/release
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/platform/slab
            - holloway.example/rootcast/internal/platform/transport
        memory:
          list-mode: lax
          files: ["**/internal/member/memory/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/platform/slab
            - holloway.example/rootcast/internal/state/
            - holloway.example/rootcast/internal/model/tree
        node:
          list-mode: lax
          files: ["**/internal/node/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/platform/release
            - holloway.example/rootcast/internal/model/usage
            - holloway.example/rootcast/internal/node/rosterfile
            - holloway.example/rootcast/internal/platform/poll
            - holloway.example/rootcast/internal/platform/budget
            - holloway.example/rootcast/internal/broker
            - holloway.example/rootcast/internal/node/config
            - holloway.example/rootcast/internal/node/credentials
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/gateway/resp
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/member
            - holloway.example/rootcast/internal/node/monitor
            - holloway.example/rootcast/internal/platform/mutation
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/platform/slab
            - holloway.example/rootcast/internal/state/
            - holloway.example/rootcast/internal/platform/transport
        devcluster:
          list-mode: lax
          files: ["**/internal/cli/devcluster/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/node/config
            - holloway.example/rootcast/internal/node/credentials
            - holloway.example/rootcast/internal/platform/event$
            - holloway.example/rootcast/internal/gateway/resp
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/platform/poll
            - holloway.example/rootcast/internal/model/wire
        cli:
          list-mode: lax
          files: ["**/internal/cli/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/platform/bootclock
            - holloway.example/rootcast/internal/model/usage
            - holloway.example/rootcast/internal/model/admin$
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/client/adminclient
            - holloway.example/rootcast/internal/member/backup
            - holloway.example/rootcast/internal/broker
            - holloway.example/rootcast/internal/cli/devcluster
            - holloway.example/rootcast/internal/gateway/
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/platform/logqueue
            - holloway.example/rootcast/internal/platform/proctree
            - holloway.example/rootcast/internal/node
            - holloway.example/rootcast/internal/platform/release
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/platform/transport
        # The rest is test equipment, which no rule above allows.
        simulated-loop:
          list-mode: lax
          files: ["**/internal/platform/event/simulated/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/platform/event$
        checker:
          list-mode: lax
          files: ["**/internal/harness/checker/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/model/kv
        simulation:
          list-mode: lax
          files: ["**/internal/harness/simulation/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/client/clientcore
            - holloway.example/rootcast/internal/model/admin$
            - holloway.example/rootcast/internal/broker
            - holloway.example/rootcast/internal/harness/checker
            - holloway.example/rootcast/internal/platform/event
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/member
            - holloway.example/rootcast/internal/client/retry
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/state/
            - holloway.example/rootcast/internal/platform/transport
            - holloway.example/rootcast/internal/model/wire
        real-processes:
          list-mode: lax
          files: ["**/internal/harness/{faults,testcluster}/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/harness/checker
            - holloway.example/rootcast/internal/cli/devcluster
            - holloway.example/rootcast/internal/gateway/resp
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/platform/mutation
            - holloway.example/rootcast/internal/platform/poll
            - holloway.example/rootcast/internal/model/tree
        bench:
          list-mode: lax
          files: ["**/internal/harness/bench/**", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/harness/bench/
            - holloway.example/rootcast/internal/cli/devcluster
            - holloway.example/rootcast/internal/client/adminclient
            - holloway.example/rootcast/internal/model/kv
            - holloway.example/rootcast/internal/node/config
            - holloway.example/rootcast/internal/node/credentials
            - holloway.example/rootcast/internal/platform/mutation
            - holloway.example/rootcast/internal/platform/poll
            - holloway.example/rootcast/internal/platform/prefetch
        no-io:
          list-mode: lax
          files: ["**/internal/{model,state,server,broker,member,client/clientcore}/**", "!**/internal/member/{storage,backup,memory}/**", "!$test"]
          deny:
            - {pkg: net$, desc: "use event.Loop, so that the simulator can run this code"}
            - {pkg: os$, desc: "use vfs.FS, so that the simulator can run this code"}
        test-helpers:
          list-mode: lax
          files: ["$all", "!$test"]
          deny:
            - {pkg: holloway.example/rootcast/internal/harness/testcluster, desc: only tests may import it}
            - {pkg: holloway.example/rootcast/internal/state/statetest, desc: only tests may import it}
