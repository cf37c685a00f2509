// Resolves every name to 127.0.0.1 without a DNS server. Blocks while
// $SIVF_HANGING_RESOLVER_DIRECTORY holds a file of that name.

#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <cstdlib>
#include <string>

int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                addrinfo** entries) {
  constexpr useconds_t kPollIntervalMicroseconds = 50'000;
  const std::string flag_path =
      std::getenv("SIVF_HANGING_RESOLVER_DIRECTORY") + std::string("/") + host;
  while (access(flag_path.c_str(), F_OK) == 0)
    usleep(kPollIntervalMicroseconds);
  const auto resolve =
      reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return resolve("127.0.0.1", service, hints, entries);
}
