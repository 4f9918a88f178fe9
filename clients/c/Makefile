# Usage: make install [PREFIX=/usr/local] [LIBDIR=PREFIX/lib] [DESTDIR=] [BUILD_DIRECTORY=build]
VERSION := $(shell sed -n 's/.*ROOTCAST_VERSION "\(.*\)"/\1/p' rootcast.h)
SONAME := librootcast.so.0
PREFIX ?= /usr/local
LIBDIR ?= $(PREFIX)/lib
BUILD_DIRECTORY ?= build
CFLAGS ?= -O2 -g
OBJCOPY ?= objcopy
OBJECTS := $(patsubst %.c,$(BUILD_DIRECTORY)/%.o,$(wildcard *.c))

.PHONY: all check install
all: $(BUILD_DIRECTORY)/$(SONAME) $(BUILD_DIRECTORY)/librootcast.a

$(BUILD_DIRECTORY)/%.o: %.c $(wildcard *.h)
	@mkdir -p $(@D)
	$(CC) -std=c11 -Wall -Wextra -fPIC -fvisibility=hidden -pthread $(CPPFLAGS) $(CFLAGS) -c -o $@ $<

$(BUILD_DIRECTORY)/$(SONAME): $(OBJECTS)
	$(CC) -shared -pthread -Wl,-soname,$(SONAME) $(CFLAGS) $(LDFLAGS) -o $@ $^

# The archive has one object, whose internal symbols are local, so that they cannot collide with a program's.
$(BUILD_DIRECTORY)/librootcast.a: $(OBJECTS)
	$(LD) -r -o $(@:.a=.o) $^
	$(OBJCOPY) --localize-hidden $(@:.a=.o)
	$(AR) rcs $@ $(@:.a=.o)

# Compares the library's frames with those of the Go codec.
check: $(OBJECTS)
	$(CC) -std=c11 -Wall -Wextra -pthread -I. $(CFLAGS) $(LDFLAGS) -Wl,--wrap=clock_gettime,--wrap=getentropy \
	  -o $(BUILD_DIRECTORY)/wire_test ../tests/wire_test.c $^
	cd $(BUILD_DIRECTORY) && ./wire_test

install: all
	install -d $(DESTDIR)$(PREFIX)/include $(DESTDIR)$(LIBDIR)/pkgconfig
	install -m 644 rootcast.h $(DESTDIR)$(PREFIX)/include
	install -m 644 $(BUILD_DIRECTORY)/$(SONAME) $(BUILD_DIRECTORY)/librootcast.a $(DESTDIR)$(LIBDIR)
	ln -sf $(SONAME) $(DESTDIR)$(LIBDIR)/librootcast.so
	sed 's|@PREFIX@|$(PREFIX)|; s|@LIBDIR@|$(LIBDIR)|; s|@VERSION@|$(VERSION)|' rootcast.pc.in >$(DESTDIR)$(LIBDIR)/pkgconfig/rootcast.pc
