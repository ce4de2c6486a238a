// 18 logs on a beat, as in the city. The way of appending changes every 100 ms.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
#define H (16<<20)
#define M 7
static long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000L+t.tv_nsec/1000;}
static long cpu(){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1000000L+t.tv_nsec/1000;}
static volatile int mode,stop;static long hist[M][2000],wh[M][2000],cnt[M],by[M],cp[M];static pthread_barrier_t bar;
static void aio(aio_context_t c,int fd,char*b,long n,long*o,int k,int fl){struct iocb r[2],*p[2];struct io_event e[2];memset(r,0,sizeof r);
 for(int i=0;i<k;i++){r[i].aio_lio_opcode=1;r[i].aio_fildes=fd;r[i].aio_buf=(long)b;r[i].aio_nbytes=n;r[i].aio_offset=o[i];r[i].aio_rw_flags=fl;p[i]=r+i;}
 if(syscall(SYS_io_submit,c,k,p)!=k||syscall(SYS_io_getevents,c,k,k,e,0)!=k||e[0].res!=n)abort();}
#define ADD(x,n) __atomic_fetch_add(&(x),n,0)
static void*run(void*a){char n[40],*b;prctl(PR_SET_TIMERSLACK,1000);sprintf(n,"d%ld",(long)a);int fd=open(n,O_CREAT|O_WRONLY|O_DIRECT,0600);posix_memalign((void**)&b,4096,1<<20);for(int i=0;i<1<<20;i++)b[i]=rand();
 for(int i=0;i<2*H>>20;i++)write(fd,b,1<<20);fsync(fd);aio_context_t c=0;syscall(SYS_io_setup,2,&c);pthread_barrier_wait(&bar);unsigned s=(long)a;long at=0,last=now(),B=770;
 while(!stop){int m=mode;long t=now(),gap=t-last;last=t;long want=gap*(2+rand_r(&s)%400/100.0);if(want>200000)want=200000;long u=m==4||m==5?8192:4096,sz=(want/u+1)*u;if(at+sz>H)at=0;long o[2]={at,at+H},p=2*at,c0=cpu();at+=sz;
  if(m==0)aio(c,fd,b,sz,o,2,RWF_DSYNC);
  if(m==1){aio(c,fd,b,sz,o,2,0);fdatasync(fd);}
  if(m==2||m==4)aio(c,fd,b,2*sz,&p,1,RWF_DSYNC);
  if(m==3||m==5){pwrite(fd,b,2*sz,p);fdatasync(fd);}
  if(m==6)aio(c,fd,b,sz,o,1,RWF_DSYNC);
  long d=now()-t,beats=d/B+1;ADD(cp[m],cpu()-c0);ADD(hist[m][d/20>1999?1999:d/20],1);ADD(cnt[m],1);ADD(by[m],2*sz);
  for(long k=0;k<gap/B&&k<50;k++){long w=(k+beats)*B/20;ADD(wh[m][w>1999?1999:w],1);}
  long z=t+beats*B-now();if(z>0)usleep(z);}
 unlink(n);return 0;}
static void*bg(void*a){char*b;posix_memalign((void**)&b,4096,65536);int fd=open("bg",O_CREAT|O_WRONLY|O_DIRECT,0600);unlink("bg");pthread_barrier_wait(&bar);for(long i=0;!stop;i++){pwrite(fd,b,65536,i%4096*65536);usleep(300);}return 0;}
static long q(long*h,double f){long n=0,s=0;for(int i=0;i<2000;i++)n+=h[i];for(int i=0;;i++)if((s+=h[i])>=f*n)return i*20;}
int main(int c,char**v){pthread_t t[19];pthread_barrier_init(&bar,0,20);for(long i=0;i<19;i++)pthread_create(t+i,0,i<18?run:bg,(void*)i);pthread_barrier_wait(&bar);
 int R=atoi(v[1]);for(int r=0;r<R;r++){int o[M];for(int i=0;i<M;i++){int j=rand()%(i+1);o[i]=o[j];o[j]=i;}for(int i=0;i<M;i++){mode=o[i];usleep(100000);}}stop=1;for(int i=0;i<19;i++)pthread_join(t[i],0);
 char*N[]={"2 DSYNC","2+fdatasync","1 DSYNC","1+fdatasync","1 DSYNC 8K","1+fdatasync 8K","one copy"};
 for(int m=0;m<M;m++){double s=0,n=0;for(int i=0;i<2000;i++)s+=wh[m][i]*i*20.,n+=wh[m][i];printf("%-15s append %ld/%ld/%ld wait mean %.0f p99 %ld; %ld/s %ld MB/s cpu %ld\n",N[m],q(hist[m],.5),q(hist[m],.9),q(hist[m],.99),s/n,q(wh[m],.99),cnt[m]*10/R,by[m]/R/100000,cp[m]/cnt[m]);}}
