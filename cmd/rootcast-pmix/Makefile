# Needs OpenPMIx 4 or later: libpmix-dev on Debian, pmix-devel on RHEL.
PREFIX ?= /usr/local
BUILD_DIRECTORY ?= build
CFLAGS ?= -O2 -Wall -Wextra
sources = main.c accept.c channel.c requests.c

$(BUILD_DIRECTORY)/rootcast-pmix: $(sources) channel.h requests.h
	pkg-config --print-errors --exists 'pmix >= 4'
	mkdir -p $(@D)
	$(CC) -std=gnu11 -D_GNU_SOURCE -pthread $(CFLAGS) $(LDFLAGS) -o $@ $(sources) $$(pkg-config --cflags --libs pmix)

install: $(BUILD_DIRECTORY)/rootcast-pmix
	install -D -t $(DESTDIR)$(PREFIX)/bin $<

lint:
	clang-tidy --quiet $(sources) -- -std=gnu11 -D_GNU_SOURCE -Wall -Wextra $$(pkg-config --cflags pmix | sed 's/-I/-isystem /g')

.PHONY: install lint
