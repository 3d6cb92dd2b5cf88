# A trained build crashed on older processors

**Found by** the first run of 150 machines that had two generations of processor. The build had been trained on one host, and copied to all.

**How it showed.** 55 nodes died of `SIGILL` within seconds of each other, a minute and a half after their start. Until then they had carried the load.

**Cause.** JDK 25 keeps machine code in its cache: the adapters between the interpreter and compiled methods. It does not compare processors when it loads them.
The rare path that patches a caller saves the registers of AVX-512, which those hosts lack.

**Fix.** The launcher has the JVM make its adapters anew (`-XX:-AOTAdapterCaching`). Classes and profiles still come from the cache. The same machines then ran.

**Test.** `CacheIT.aCachesClassesAreUsedButNotItsMachineCode`.
