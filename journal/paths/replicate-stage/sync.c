// One write of the log with both syncs, in several ways. Run it in a folder on the disk to measure.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>
static long now(clockid_t c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
static int asc(const void*a,const void*b){return (*(long*)a>*(long*)b)-(*(long*)a<*(long*)b);}
int main(){ char*b=aligned_alloc(4096,1<<20),*z=aligned_alloc(4096,1<<20);memset(b,1,1<<20);memset(z,0,1<<20);
 const char*N[]={"stat","statx ino","ino, zeros before","ino, direct mark", "ino, no zeros","ino, 256K zeros"};enum{W=500,S=35000};
 for(int r=0;r<3;r++)for(int m=0;m<6;m++){unlink("seg");unlink("mark");int f=open("seg",O_RDWR|O_CREAT,0644),k=open("mark",O_RDWR|O_CREAT|(m==3?O_DIRECT:0),0644);
  pwrite(k,b,4096,0);fsync(k);long prep=0,end=0,t[W],sum=0,P=m==5?1<<18:1<<20;if(m==2){for(;prep<W*S+S;prep+=1<<18)pwrite(f,z,1<<18,prep);fsync(f);}
  struct rusage u,v;getrusage(RUSAGE_THREAD,&u);long c=now(CLOCK_THREAD_CPUTIME_ID);
  for(int i=0;i<W;i++){long s=now(CLOCK_MONOTONIC);pwrite(f,b,S,end);end+=S;if(end>prep&&m!=4){for(prep=end;prep<end+P;prep+=1<<18)pwrite(f,z,1<<18,prep);}
   fdatasync(f);struct statx x;statx(AT_FDCWD,"seg",0,m?STATX_INO:STATX_BASIC_STATS,&x);
   if(m!=3)pwrite(k,b,100,0);pwrite(k,b,m==3?512:100,512*(1+i%2));fdatasync(k);sum+=t[i]=now(CLOCK_MONOTONIC)-s;if(t[i]<1400000)usleep((1400000-t[i])/1000);}
  getrusage(RUSAGE_THREAD,&v);qsort(t,W,8,asc);printf("%-20s mean %5ld p50 %5ld p99 %5ld cpu %4ld sleeps %.1f\n",N[m],sum/W/1000,t[W/2]/1000,t[W*99/100]/1000,(now(CLOCK_THREAD_CPUTIME_ID)-c)/W/1000,(v.ru_nvcsw-u.ru_nvcsw)/(double)W);close(f);close(k);}
 unlink("seg");unlink("mark");}
