# One writer goes round a file of a given size, with direct synced writes of 256 KiB. Cells: MB/s, and % of the time in writes over 3 ms.
import os,sys,time,mmap
b=mmap.mmap(-1,1<<18);b.write(os.urandom(1<<18));p='/var/tmp/tail-w'
for arg in sys.argv[1:]:
    mb,secs,rate=map(int,arg.split(','));size=mb<<20
    f=os.open(p,os.O_CREAT|os.O_WRONLY|os.O_DIRECT);os.posix_fallocate(f,0,size);at=0;out=[]
    for s in range(0,secs,2):
        t=time.time();L=[]
        while (a:=time.time())<t+2:
            if len(L)/4>(a-t)*rate: continue
            os.pwritev(f,[b],at,os.RWF_DSYNC);at=(at+len(b))%size;L.append(time.time()-a)
        slow=sum(x for x in L if x>.003)*50;out.append(f'{len(L)//8}'+(f':{slow:.0f}' if slow>=.5 else '')+(f'!{max(L)*1e3:.0f}' if max(L)>.03 else ''))
    os.close(f);t=time.time();os.remove(p);os.sync();print(arg,*out,f'rm{time.time()-t:.1f}',flush=True)
