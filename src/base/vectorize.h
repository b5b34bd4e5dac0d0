// NJ_VECTORIZED compiles a function for several processors, and picks one when the program loads.
#pragma once

// The resolver would run before ThreadSanitizer is ready.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define NJ_VECTORIZED [[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#else
#define NJ_VECTORIZED
#endif
