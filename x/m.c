// m dir seconds mode: 18 logs like the city's. Modes: reuse, blank (buffered), dblank (direct)
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#define N 18
#define HALF (8<<20)
char *dir; int secs, mode; long t0; volatile int cur[N], made[N]; volatile long pos[N];
long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000+t.tv_nsec/1000;}
int *R[N],n[N]; char *buf;
void name(char*p,int i,int k){sprintf(p,"%s/%d/%d",dir,i,k);}
void make(int i,int k,int paced){char p[200];name(p,i,k);int f=open(p,O_CREAT|O_WRONLY|(mode==2?O_DIRECT:0),0644);
 if(mode==2)fallocate(f,0,0,2*HALF);
 for(long o=0;o<2*HALF;o+=65536){ if(paced)while((double)o/(2*HALF)>1.3*pos[i]/HALF&&cur[i]<k-1&&now()<t0+secs*1000000L)usleep(2000);
  pwrite(f,buf,65536,o); if(mode!=2){posix_fadvise(f,0,0,POSIX_FADV_DONTNEED); if((o+65536)%(1<<20)==0)fdatasync(f);}}
 fdatasync(f);close(f);}
void*blanker(void*a){int i=(long)a;while(now()<t0+secs*1000000L){if(made[i]<cur[i]+3){make(i,made[i],1);made[i]++;}else usleep(2000);}return 0;}
void*logger(void*a){int i=(long)a;aio_context_t c=0;syscall(SYS_io_setup,2,&c);char p[200];name(p,i,0);int f=open(p,O_WRONLY|O_DIRECT);long last=now();pos[i]=i*(HALF/N/4096)*4096;
 while(now()<t0+secs*1000000L){long s=now(),sz=((s-last)*4+4095)/4096*4096;if(sz>1<<20)sz=1<<20;if(!sz)sz=4096;last=s;
  if(pos[i]+sz>HALF){close(f);while(mode&&made[i]<=cur[i]+1&&now()<t0+secs*1000000L)usleep(500);pos[i]=0;cur[i]++;name(p,i,mode?cur[i]:cur[i]%2);f=open(p,O_WRONLY|O_DIRECT);}
  struct iocb b[2]={0},*l[2]={b,b+1};struct io_event e[2];for(int k=0;k<2;k++){b[k].aio_lio_opcode=1;b[k].aio_fildes=f;b[k].aio_buf=(long)buf;b[k].aio_nbytes=sz;b[k].aio_offset=pos[i]+k*HALF;b[k].aio_rw_flags=2;}
  if(syscall(SYS_io_submit,c,2,l)!=2)break;long t1=now();int g=syscall(SYS_io_getevents,c,1,2,e,0);long t2=now();if(g<2)syscall(SYS_io_getevents,c,1,1,e,0);long t3=now();
  int*r=R[i]+4*n[i]++;r[0]=s-t0;r[1]=t1-s;r[2]=t2-s;r[3]=t3-s;pos[i]+=sz;long w=650-(t3-s)%650;if(t3-s<650)w+=650;usleep(w);}return 0;}
int cmp(const void*a,const void*b){return *(int*)a-*(int*)b;}
int main(int c,char**v){dir=v[1];secs=atoi(v[2]);mode=!strcmp(v[3],"blank")?1:!strcmp(v[3],"dblank")?2:0;buf=aligned_alloc(4096,1<<20);for(int i=0;i<1<<20;i++)buf[i]=rand();
 for(int i=0;i<N;i++){char p[200];sprintf(p,"mkdir -p %s/%d",dir,i);system(p);make(i,0,0);make(i,1,0);made[i]=2;R[i]=malloc(secs*16*2000);}
 t0=now();pthread_t t[2*N];for(long i=0;i<N;i++){pthread_create(t+i,0,logger,(void*)i);if(mode)pthread_create(t+N+i,0,blanker,(void*)i);}
 for(int i=0;i<(mode?2*N:N);i++)pthread_join(t[i],0);
 int*x=malloc(1<<20);for(int w=0;w<4;w++){printf("%s",(char*[]){"p50","p99","1st","sub"}[w]);for(int s=0;s<secs;s+=2){int m=0;for(int i=0;i<N;i++)for(int k=0;k<n[i];k++)if(R[i][4*k]/2000000==s/2)x[m++]=R[i][4*k+(int[]){3,3,2,1}[w]];qsort(x,m,4,cmp);printf(" %4.1f",m?x[w?m*99/100:m/2]/1e3:0);}puts("");}}
