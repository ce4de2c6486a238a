import collections,re,sys
# ord.py SAMPLES NM MODE
strip=lambda s:re.sub(r'17h[0-9a-f]{16}E.*','17h',s)
C=collections.Counter()
for l in open(sys.argv[1]):
    p=l.split()
    if len(p)==4 and 'peak-' in p[-1] and p[0] in('node','log') and p[2][0]!='[': C[strip(p[2])]+=1
Z=collections.Counter()
for l in open(sys.argv[2]):
    p=l.split()
    if len(p)==4 and p[2] in 'tTwW': Z[strip(p[3])]+=int(p[1],16)
print('SECTIONS { .text.hot : {')
for s in sorted(C,key=lambda s:-C[s]/(Z[s]+1)): print(f'*(.text.{s}*)')
print('} } INSERT BEFORE .text;')
