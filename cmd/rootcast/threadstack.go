package main

// A build with cgo gives each thread a stack of RLIMIT_STACK, usually 8 MiB, which counts against RLIMIT_DATA and RLIMIT_AS
// although goroutines do not use it. A busy member starts a thread for each core and each blocked system call, long after it
// has divided its memory limit. Only the runtime and the C library's lookups of hosts and users run on these stacks.

/*
#define _GNU_SOURCE
#include <pthread.h>

__attribute__((constructor)) static void set_default_stack_size(void) {
	pthread_attr_t attributes;
	pthread_attr_init(&attributes);
	pthread_attr_setstacksize(&attributes, 512 << 10);
	pthread_setattr_default_np(&attributes);
}
*/
import "C"
