/* Counts TCP segments, and times the receiver, when two small replies arrive between two requests.
   With an argument, the second reply is only peeked at, and taken after the next request has left. */
#include <arpa/inet.h>
#include <linux/tcp.h>
#include <stdio.h>
#include <time.h>

int main(int peeks, char **unused) {
    struct sockaddr_in at = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t size = sizeof at;
    int on = 1, rounds = 200000, listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *) &at, size) || listen(listener, 1) || getsockname(listener, (void *) &at, &size)
        || connect(client, (void *) &at, size)) return 1;
    int server = accept(listener, 0, 0);
    setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(server, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    char bytes[1000] = {0};
    clock_t began = clock();
    for (int i = 0; i < rounds; i++) {
        send(server, bytes, 40, 0);
        recv(client, bytes, sizeof bytes, 0);
        send(server, bytes, 40, 0);
        recv(client, bytes, sizeof bytes, peeks > 1 ? MSG_PEEK : 0);
        send(client, bytes, 400, 0);
        if (peeks > 1) recv(client, bytes, 40, MSG_TRUNC);
        recv(server, bytes, sizeof bytes, 0);
    }
    struct tcp_info info;
    size = sizeof info;
    getsockopt(client, IPPROTO_TCP, TCP_INFO, &info, &size);
    printf("%.2f bare acknowledgements and %.1f us a round\n",
           (double) (info.tcpi_segs_out - info.tcpi_data_segs_out) / rounds, (double) (clock() - began) / rounds);
}
