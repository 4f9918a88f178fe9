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
          files: ["**/internal/{budget,kv,event,fingerprint,histogram,logqueue,mutation,poll,prefetch,proctree,rawio,release}/*.go", "!$test"]
          deny: &module
            - pkg: holloway.example/rootcast
              desc: a package may import only the layers below it
        data:
          list-mode: lax
          files: ["**/internal/{slab,tree,wire,admin,storage,credentials,rejoin,retry}/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/tree/valuehash
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/mutation
            - holloway.example/rootcast/internal/prefetch
            - holloway.example/rootcast/internal/rejoin
            - holloway.example/rootcast/internal/slab
            - holloway.example/rootcast/internal/wire
        state:
          list-mode: lax
          files: ["**/internal/{statemachine,cache,flow,server}/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/budget
            - holloway.example/rootcast/internal/histogram
            - holloway.example/rootcast/internal/flow
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/mutation
            - holloway.example/rootcast/internal/fingerprint
            - holloway.example/rootcast/internal/prefetch
            - holloway.example/rootcast/internal/tree
            - holloway.example/rootcast/internal/wire
        network:
          list-mode: lax
          files: ["**/internal/{transport,config,clientcore}/*.go", "**/client/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/budget
            - holloway.example/rootcast/internal/clientcore
            - holloway.example/rootcast/internal/credentials
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/mutation
            - holloway.example/rootcast/internal/prefetch
            - holloway.example/rootcast/internal/rawio
            - holloway.example/rootcast/internal/retry
            - holloway.example/rootcast/internal/tree/valuehash
            - holloway.example/rootcast/internal/wire
        member:
          list-mode: lax
          files: ["**/internal/member/**", "**/internal/backup/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/member/
            - holloway.example/rootcast/internal/histogram
            - holloway.example/rootcast/internal/flow
            - holloway.example/rootcast/internal/admin$
            - holloway.example/rootcast/internal/backup
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/mutation
            - holloway.example/rootcast/internal/rejoin
            - holloway.example/rootcast/internal/statemachine
            - holloway.example/rootcast/internal/storage
            - holloway.example/rootcast/internal/tree
            - holloway.example/rootcast/internal/wire
        frontend:
          list-mode: lax
          files: ["**/internal/frontend/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/member
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/statemachine
            - holloway.example/rootcast/internal/tree
            - holloway.example/rootcast/internal/wire
        broker:
          list-mode: lax
          files: ["**/internal/broker/**", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/broker/
            - holloway.example/rootcast/internal/budget
            - holloway.example/rootcast/internal/flow
            - holloway.example/rootcast/internal/cache
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/mutation
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/transport
            - holloway.example/rootcast/internal/fingerprint
            - holloway.example/rootcast/internal/tree
            - holloway.example/rootcast/internal/wire
        gateway:
          list-mode: lax
          files: ["**/internal/gateway/*/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/budget
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/poll
            - holloway.example/rootcast/internal/proctree
            - holloway.example/rootcast/internal/rawio
            - holloway.example/rootcast/internal/transport
        adminclient:
          list-mode: lax
          files: ["**/internal/adminclient/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/admin$
            - holloway.example/rootcast/internal/backup
            - holloway.example/rootcast/internal/config
            - holloway.example/rootcast/internal/credentials
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/poll
            - holloway.example/rootcast/internal/rejoin
            - holloway.example/rootcast/internal/wire
        scheduler:
          list-mode: lax
          files: ["${config-path}/scheduler/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/adminclient
            - holloway.example/rootcast/internal/kv
        monitor:
          list-mode: lax
          files: ["**/internal/monitor/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/histogram
            - holloway.example/rootcast/internal/broker
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/logqueue
            - holloway.example/rootcast/internal/member
            - holloway.example/rootcast/internal/release
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/slab
            - holloway.example/rootcast/internal/transport
        memory:
          list-mode: lax
          files: ["**/internal/memory/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/slab
            - holloway.example/rootcast/internal/statemachine
            - holloway.example/rootcast/internal/tree
        node:
          list-mode: lax
          files: ["**/internal/node/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/budget
            - holloway.example/rootcast/internal/backup
            - holloway.example/rootcast/internal/broker
            - holloway.example/rootcast/internal/config
            - holloway.example/rootcast/internal/credentials
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/gateway/resp
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/member
            - holloway.example/rootcast/internal/memory
            - holloway.example/rootcast/internal/monitor
            - holloway.example/rootcast/internal/mutation
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/frontend
            - holloway.example/rootcast/internal/slab
            - holloway.example/rootcast/internal/statemachine
            - holloway.example/rootcast/internal/transport
        devcluster:
          list-mode: lax
          files: ["**/internal/devcluster/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/config
            - holloway.example/rootcast/internal/credentials
            - holloway.example/rootcast/internal/event$
            - holloway.example/rootcast/internal/gateway/resp
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/poll
            - holloway.example/rootcast/internal/wire
        cli:
          list-mode: lax
          files: ["**/internal/cli/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/admin$
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/adminclient
            - holloway.example/rootcast/internal/backup
            - holloway.example/rootcast/internal/broker
            - holloway.example/rootcast/internal/config
            - holloway.example/rootcast/internal/credentials
            - holloway.example/rootcast/internal/devcluster
            - holloway.example/rootcast/internal/gateway/
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/logqueue
            - holloway.example/rootcast/internal/proctree
            - holloway.example/rootcast/internal/node
            - holloway.example/rootcast/internal/release
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/transport
        # The rest is test equipment, which no rule above allows.
        simulated-loop:
          list-mode: lax
          files: ["**/internal/event/simulated/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/event$
        checker:
          list-mode: lax
          files: ["**/internal/checker/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/kv
        simulation:
          list-mode: lax
          files: ["**/internal/simulation/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/internal/clientcore
            - holloway.example/rootcast/internal/admin$
            - holloway.example/rootcast/internal/broker
            - holloway.example/rootcast/internal/checker
            - holloway.example/rootcast/internal/event
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/member
            - holloway.example/rootcast/internal/retry
            - holloway.example/rootcast/internal/server
            - holloway.example/rootcast/internal/frontend
            - holloway.example/rootcast/internal/statemachine
            - holloway.example/rootcast/internal/transport
            - holloway.example/rootcast/internal/wire
        real-processes:
          list-mode: lax
          files: ["**/internal/{faults,testcluster}/*.go", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/checker
            - holloway.example/rootcast/internal/devcluster
            - holloway.example/rootcast/internal/gateway/resp
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/mutation
            - holloway.example/rootcast/internal/poll
            - holloway.example/rootcast/internal/tree
        bench:
          list-mode: lax
          files: ["**/internal/bench/**", "!$test"]
          deny: *module
          allow:
            - holloway.example/rootcast/client
            - holloway.example/rootcast/internal/bench/
            - holloway.example/rootcast/internal/devcluster
            - holloway.example/rootcast/internal/kv
            - holloway.example/rootcast/internal/mutation
            - holloway.example/rootcast/internal/poll
            - holloway.example/rootcast/internal/prefetch
        no-io:
          list-mode: lax
          files: ["**/internal/{kv,admin,tree,statemachine,rejoin,cache,server,broker,member,frontend,clientcore}/**", "!$test"]
          deny:
            - {pkg: net$, desc: "use event.Loop, so that the simulator can run this code"}
            - {pkg: os$, desc: "use vfs.FS, so that the simulator can run this code"}
        test-helpers:
          list-mode: lax
          files: ["$all", "!$test"]
          deny:
            - {pkg: holloway.example/rootcast/internal/testcluster, desc: only tests may import it}
