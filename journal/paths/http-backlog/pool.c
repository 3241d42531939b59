// A pool of HTTP connections that costs its driver next to nothing. Run `pool PORT RUSH CALM EVENTS` against a
// node that has a core to itself. After a warm-up it offers RUSH appends a second for 10 s, and then CALM, each of at most 50
// EVENTS. Calls wait for a free connection.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { POOL = 1500, MODEST = 100, WARM = 25, RUSH = 10, CALM = 25 };

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

int main(int count, char **words) {
  struct sockaddr_in node = {AF_INET, htons(atoi(words[1])), {htonl(INADDR_LOOPBACK)}};
  int idle[POOL], idles = 0, poll = epoll_create1(0), one = 1, second = 0;
  while (idles < POOL) {
    int s = idle[idles++] = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(s, (void *)&node, sizeof node)) return 2;
    setsockopt(s, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    // A node keeps only so many connections that have asked nothing.
    char text[4096] = "POST /v1/count HTTP/1.1\r\nHost: localhost\r\nContent-Length: 2\r\n\r\n{}";
    if (write(s, text, strlen(text)) <= 0 || read(s, text, sizeof text) <= 0) return 2;
    epoll_ctl(poll, EPOLL_CTL_ADD, s, &(struct epoll_event){EPOLLIN, {.fd = s}});
  }
  long sent = 0, committed = 0, refused = 0, all = 0;
  double began = now(), last = began, backlog = 0;
  while (second < WARM + RUSH + CALM) {
    double t = now();
    int open = second >= WARM;
    if (open) backlog += (t - last) * atoi(words[second < WARM + RUSH ? 2 : 3]);
    last = t;
    while (open ? idles > 0 && backlog >= 1 : idles > POOL - MODEST) {
      char body[4000] = "{\"events\":[", request[4200];
      int size = strlen(body);
      for (int left = atoi(words[4]); left-- > 0;)
        size += sprintf(body + size, "{\"type\":\"Sold\",\"tags\":[\"seat:%ld\"]}%s", sent++, left ? "," : "]}");
      int length = sprintf(request, "POST /v1/append HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", size, body);
      int chosen = rand() % idles, s = idle[chosen];
      idle[chosen] = idle[--idles];
      if (write(s, request, length) != length) return 2;
      backlog -= open;
    }
    struct epoll_event ready[POOL];
    for (int n = epoll_wait(poll, ready, POOL, 1); n-- > 0;) {
      char answer[4096];
      if (read(ready[n].data.fd, answer, sizeof answer) <= 0) return 2;
      if (memcmp(answer, "HTTP/1.1 ", 9)) continue;
      if (answer[9] == '2') committed++, all++;
      else refused++;
      idle[idles++] = ready[n].data.fd;
    }
    if (t - began < second + 1) continue;
    if (second >= WARM) printf("%d s: committed %ld, refused %ld, backlog %.0f\n", second - WARM, committed, refused, backlog);
    committed = refused = 0;
    second++;
  }
  printf("committed %ld, not yet answered %d\n", all, POOL - idles);
}
