// Generated from sdk/typescript by `npm run bundle`.
var at=new TextEncoder,Cs=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),ht=56320,ct=/([\udc80-\udcff])/u;function E(s){
if(typeof s=="string")return s;try{return Cs.decode(s)}catch{return Array.from(s,t=>String.fromCharCode(t<128?t:ht+t)).join(
"")}}function dt(s){if(typeof s!="string")return s;if(!ct.test(s))return at.encode(s);let e=s.split(ct);return Uint8Array.
from(e.flatMap((t,n)=>n%2?t.charCodeAt(0)-ht:[...at.encode(t)]))}var G=new Uint8Array;var T={equal:0,not_equal:1,less:2,less_or_equal:3,greater:4,greater_or_equal:5},ft={unknown:0,retry:1,refused:2},Q={put:0,
deleted:1,partition_deleted:2},q={unspecified:0,overloaded:1,not_serving:2,unavailable:3,timed_out:4,too_many_watches:5,
unreachable:6,too_many_connections:7,not_placed:8,bad_token:10,token_expired:11,token_revoked:12,forbidden:13,no_such_keyspace:20,
no_such_partition:21,no_such_site:22,no_such_route:23,keyspace_exists:24,cannot_place:25,overtaken:26,pinned:27,catalog_full:28,
unsafe_change:29,malformed:30,bad_name:31,empty_key:32,key_too_large:33,value_too_large:34,too_many_steps:35,transaction_too_large:36,
request_too_large:37,partition_full:38,not_an_integer:39,overflow:40,results_full:41,bad_request_id:50,request_id_reused:51,
request_id_from_future:52,request_id_expired:53,changes_gone:54,finished:55};var lt=1;function pt(s,e){return s.text(1,e.token),s.text(2,e.site),s.bool(3,e.inParts),s}function qe(s,e){for(let t of e.
calls??[])s.message(1,()=>ee(s,t));return s.bool(2,e.ping),s.uint(3,e.demand),s}function gt(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s.bytes(3,e.key),s.bytes(4,e.value),s.uint64(5,e.version),s.text(6,e.sourceKeyspace),s.bytes(7,e.
sourceKey),s}function ee(s,e){return s.uint(1,e.tag),s.uint32(2,e.timeoutMs),"get"in e&&s.message(3,()=>Ls(s,e.get)),"pu\
t"in e&&s.message(4,()=>qs(s,e.put)),"delete"in e&&s.message(5,()=>Ps(s,e.delete)),"scan"in e&&s.message(6,()=>Ns(s,e.scan)),
"transact"in e&&s.message(7,()=>mt(s,e.transact)),"outcome"in e&&s.message(8,()=>Os(s,e.outcome)),"watch"in e&&s.message(
9,()=>$s(s,e.watch)),"createPartition"in e&&s.message(10,()=>Bs(s,e.createPartition)),"deletePartition"in e&&s.message(11,
()=>Ds(s,e.deletePartition)),"expirePartition"in e&&s.message(12,()=>Us(s,e.expirePartition)),"locate"in e&&s.message(13,
()=>Hs(s,e.locate)),"move"in e&&s.message(14,()=>zs(s,e.move)),"pin"in e&&s.message(15,()=>Fs(s,e.pin)),"count"in e&&s.message(
20,()=>Gs(s,e.count)),"issuePartition"in e&&s.message(17,()=>Ks(s,e.issuePartition)),"trade"in e&&s.message(21,()=>js(s,
e.trade)),s.bool(16,e.trace),s}function Ls(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.key),s}function qs(s,e){
return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s.bytes(4,e.key),s.bytes(5,e.value),s.uint(6,e.
ttlMs),s}function Ps(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s.bytes(4,e.key),s}function Ns(s,e){
return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.start),s.optionalBytes(4,e.end),s.bytes(5,e.prefix),s.uint32(
6,e.limit),s.bool(7,e.reverse),s}function mt(s,e){s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId);for(let t of e.
conditions??[])s.message(4,()=>Ys(s,t));for(let t of e.actions??[])s.message(5,()=>wt(s,t));return s}function Os(s,e){return s.
text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s}function $s(s,e){return s.text(1,e.keyspace),s.bytes(
2,e.partition),s.bytes(3,e.prefix),s.uint64(4,e.after),s}function Bs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),
s.text(3,e.site),s}function Ds(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s}function Us(s,e){
return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s.uint(4,e.ttlMs),s}function Hs(s,e){return s.
text(1,e.keyspace),s.bytes(2,e.partition),s}function zs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.text(3,
e.site),s.uint(4,e.moveId),s}function Fs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),"site"in e&&s.text(3,e.
site),s.uint(4,e.moveId),s}function Gs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.start),s.optionalBytes(
4,e.end),s.bytes(5,e.prefix),s}function Ks(s,e){s.text(1,e.keyspace),s.bytes(2,e.prefix),s.bytes(3,e.requestId),s.text(4,
e.zone),s.uint(5,e.lifetimeMs);for(let t of e.actions??[])s.message(6,()=>wt(s,t));return s}function js(s,e){s.bytes(1,e.
requestId);for(let t of e.parts??[])s.message(2,()=>mt(s,t));return s}function Ys(s,e){return s.bytes(1,e.key),s.uint(2,
e.compare),"exists"in e&&s.bool(3,e.exists),"version"in e&&s.uint64(4,e.version),"value"in e&&s.bytes(5,e.value),"intege\
r"in e&&s.sint64(6,e.integer),s}function wt(s,e){return"put"in e&&s.message(1,()=>Ws(s,e.put)),"delete"in e&&s.message(2,
()=>Vs(s,e.delete)),"add"in e&&s.message(3,()=>Xs(s,e.add)),"get"in e&&s.message(4,()=>Zs(s,e.get)),"max"in e&&s.message(
5,()=>Js(s,e.max)),"deleteRange"in e&&s.message(6,()=>Qs(s,e.deleteRange)),s}function Ws(s,e){return s.bytes(1,e.key),s.
bytes(2,e.value),s.uint(3,e.ttlMs),s}function Vs(s,e){return s.bytes(1,e.key),s}function Xs(s,e){return s.bytes(1,e.key),
s.sint64(2,e.delta),s}function Zs(s,e){return s.bytes(1,e.key),s}function Js(s,e){return s.bytes(1,e.key),s.sint64(2,e.value),
s}function Qs(s,e){return s.bytes(1,e.start),s.optionalBytes(2,e.end),s.bytes(3,e.prefix),s.uint32(4,e.limit),s}function yt(s){
let e={replies:[],catalogVersion:0,avoid:!1,pong:!1,callLimit:0,maxWaitMs:0,slow:!1,receiving:!1,minTimeMs:0,destinationLimit:0,
part:G,lastPart:G,error:void 0};for(let t;t=s.next();)t===1?e.replies.push(s.message(en)):t===2?e.catalogVersion=s.uint():
t===3?e.avoid=s.bool():t===4?e.pong=s.bool():t===5?e.callLimit=s.uint():t===6?e.maxWaitMs=s.uint():t===7?e.slow=s.bool():
t===8?e.receiving=s.bool():t===9?e.minTimeMs=s.uint():t===10?e.destinationLimit=s.uint():t===13?e.part=s.bytes():t===14?
e.lastPart=s.bytes():t===15&&(e.error=s.message(Pe));return e}function xt(s){let e={keyspace:"",partition:"",key:"",value:G,
version:0n,sourceKeyspace:"",sourceKey:""};for(let t;t=s.next();)t===1?e.keyspace=s.text():t===2?e.partition=s.text():t===
3?e.key=s.text():t===4?e.value=s.bytes():t===5?e.version=s.uint64():t===6?e.sourceKeyspace=s.text():t===7&&(e.sourceKey=
s.text());return e}function en(s){let e={tag:0,error:void 0,get:void 0,write:void 0,scan:void 0,outcome:void 0,watch:void 0,
location:void 0,count:void 0,issued:void 0,trace:[],successor:void 0};for(let t;t=s.next();)t===1?e.tag=s.uint():t===2?e.
error=s.message(Pe):t===3?e.get=s.message(tn):t===4?e.write=s.message(Ne):t===5?e.scan=s.message(sn):t===6?e.outcome=s.message(
nn):t===7?e.watch=s.message(rn):t===8?e.location=s.message(on):t===12?e.count=s.message(an):t===9?e.issued=s.message(cn):
t===15?e.trace.push(s.message(hn)):t===14&&(e.successor=s.uint());return e}function Pe(s){let e={reason:0,fate:0,message:"",
leader:void 0,requestId:"",retryAfterMs:0};for(let t;t=s.next();)t===1?e.reason=s.uint():t===2?e.fate=s.uint():t===3?e.message=
s.text():t===4?e.leader=s.uint():t===5?e.requestId=s.text():t===6&&(e.retryAfterMs=s.uint());return e}function tn(s){let e={
version:0n,leader:void 0,item:void 0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3&&(e.
item=s.message(Oe));return e}function Ne(s){let e={version:0n,leader:void 0,applied:!1,failedCondition:void 0,results:[]};
for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===5?e.applied=s.bool():t===3?e.failedCondition=
s.uint():t===4&&e.results.push(s.message(dn));return e}function sn(s){let e={version:0n,leader:void 0,items:[],next:void 0};
for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.items.push(s.message(Oe)):t===4&&(e.next=
s.text());return e}function nn(s){let e={version:0n,leader:void 0,written:void 0,rejected:void 0};for(let t;t=s.next();)
t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.written=s.message(Ne):t===4&&(e.rejected=s.message(Pe));return e}
function rn(s){let e={through:0n,leader:void 0,changes:[]};for(let t;t=s.next();)t===1?e.through=s.uint64():t===2?e.leader=
s.uint():t===3&&e.changes.push(s.message(un));return e}function on(s){let e={version:0n,leader:0,site:"",zone:"",bytes:0,
ballot:void 0,liveIntents:[],electionZones:[],whole:!1,pinned:void 0,moves:[],resultBytes:0};for(let t;t=s.next();)t===1?
e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.site=s.text():t===4?e.zone=s.text():t===5?e.bytes=s.uint():t===6?e.
ballot=s.message(St):t===7?e.liveIntents.push(s.message(fn)):t===8?e.electionZones.push(s.text()):t===9?e.whole=s.bool():
t===10?e.pinned=s.text():t===11?e.moves.push(s.message(ln)):t===12&&(e.resultBytes=s.uint());return e}function an(s){let e={
version:0n,leader:void 0,count:0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3&&(e.count=
s.uint());return e}function cn(s){let e={partition:"",endsAtMs:0,write:void 0};for(let t;t=s.next();)t===1?e.partition=s.
text():t===2?e.endsAtMs=s.uint():t===3&&(e.write=s.message(Ne));return e}function hn(s){let e={stage:0,micros:0};for(let t;t=
s.next();)t===1?e.stage=s.uint():t===2&&(e.micros=s.uint());return e}function Oe(s){let e={key:"",value:G,version:0n,expiresAtMs:void 0};
for(let t;t=s.next();)t===1?e.key=s.text():t===2?e.value=s.bytes():t===3?e.version=s.uint64():t===4&&(e.expiresAtMs=s.uint());
return e}function dn(s){let e={existed:void 0,sum:void 0,got:void 0,max:void 0,deletedRange:void 0};for(let t;t=s.next();)
t===1?e.existed=s.bool():t===2?e.sum=s.sint64():t===3?e.got=s.message(pn):t===4?e.max=s.message(gn):t===5&&(e.deletedRange=
s.message(mn));return e}function un(s){let e={version:0n,edits:[]};for(let t;t=s.next();)t===1?e.version=s.uint64():t===
2&&e.edits.push(s.message(wn));return e}function St(s){let e={generation:0,round:0,candidate:0,hop:0};for(let t;t=s.next();)
t===1?e.generation=s.uint():t===2?e.round=s.uint():t===3?e.candidate=s.uint():t===4&&(e.hop=s.uint());return e}function fn(s){
let e={ballot:void 0,dataGroups:[],witnessGroups:[]};for(let t;t=s.next();)t===1?e.ballot=s.message(St):t===2?e.dataGroups.
push(s.message(ut)):t===3&&e.witnessGroups.push(s.message(ut));return e}function ln(s){let e={unixMs:0,from:0,to:0,cause:0};
for(let t;t=s.next();)t===1?e.unixMs=s.uint():t===2?e.from=s.uint():t===3?e.to=s.uint():t===4&&(e.cause=s.uint());return e}
function pn(s){let e={item:void 0};for(let t;t=s.next();)t===1&&(e.item=s.message(Oe));return e}function gn(s){let e={value:0n,
raised:!1};for(let t;t=s.next();)t===1?e.value=s.sint64():t===2&&(e.raised=s.bool());return e}function mn(s){let e={count:0,
more:!1};for(let t;t=s.next();)t===1?e.count=s.uint():t===2&&(e.more=s.bool());return e}function wn(s){let e={kind:0,key:"",
value:G,expired:!1,expiresAtMs:void 0};for(let t;t=s.next();)t===1?e.kind=s.uint():t===2?e.key=s.text():t===3?e.value=s.
bytes():t===4?e.expired=s.bool():t===5&&(e.expiresAtMs=s.uint());return e}function ut(s){let e={nodes:[]};for(let t;t=s.
next();)t===1&&s.packed(()=>e.nodes.push(s.uint()));return e}var l=class extends Error{name="EdgewardError";reason;fate;requestId;birthZone;retryAfterMs;constructor({reason:e,fate:t,
message:n,requestId:i,birthZone:r,retryAfterMs:o,cause:a}){super(n,a===void 0?void 0:{cause:a}),this.reason=e,this.fate=
t,this.requestId=i,this.birthZone=r,this.retryAfterMs=o}},y=(s,e)=>({reason:s,fate:"retry",message:e}),M=(s,e)=>({reason:s,
fate:"refused",message:e}),K=s=>({...y("aborted","the call was aborted"),cause:s.reason});function j(s,e,t){if(!(s instanceof
l))throw s;let{reason:n,fate:i,retryAfterMs:r,cause:o}=s,{message:a,requestId:c}=s;if(i!=="unknown"){if(!e||yn(n))throw s;
a+="; an earlier call with this request ID may have applied",c=e}let d={reason:n,message:a,requestId:c,birthZone:t,retryAfterMs:r,
cause:o};throw new l({...d,fate:"unknown"})}function yn(s){let e=q[s];return e>=q.unsafe_change&&e<=q.request_id_reused}
var P=(s,e)=>s instanceof l&&s.reason===e;var te=class{key;value;version;expiresAt;constructor(e,t,n,i){this.key=e,this.value=t,this.version=n,this.expiresAt=i}get text(){
return E(this.value)}get integer(){let{text:e}=this;if(!/^[-+]?\d+$/.test(e))throw new SyntaxError(`${this.key} does not\
 hold an integer`);return BigInt(e)}},se=["unknown","retry","link","admission","turn","lookup","creation","redirect","fo\
rward","handoff","election","sync","replication","reply"];var ne=class{#e;#t=new Map;#s;#i={};constructor(e){this.#e=e}onSent(e,t){this.#t.set(t,e)}onReply(e,t,n,i){let r=this.#t.
get(t);if(r===void 0)return;let o=this.#s&&this.#s.at<=r?this.#s:void 0;o||(this.#i={}),this.#s={node:n,at:e},this.#n("r\
etry",r-(o?.at??this.#e));let a=Object.values(i??{}).reduce((c,d)=>c+d,0);this.#n(i?"link":"unknown",e-r-a);for(let c of se)
this.#n(c,i?.[c]??0)}get trace(){return this.#s&&{node:this.#s.node,stages:this.#i}}#n(e,t){t>0&&(this.#i[e]=(this.#i[e]??
0)+t)}};var xn=1e3,Sn=2e3,Mn=500,En=4096,_n=4,kn=250,$e=256;function N(s,e){let t=`${s}/${e}`,n=2166136261;for(let i=0;i<t.length;i++)
n=Math.imul(n^t.charCodeAt(i),16777619);return{keyspace:s,name:t,hash:n>>>2}}var Be=s=>y("overloaded",`n${s} had no room\
 for the call in time`),Et=s=>Math.floor(s/$e),ie=class{serial;kind;route;place="resting";node=-1;waitingSince;leaving;destination="";#e;#t;wasRetried=!1;#s;#i=0;#n=0;#r;constructor(e,t,n){
this.serial=t,this.kind=n.kind,this.route=n.route,this.#s=e+n.timeoutMs,this.waitingSince=e,this.#e=n,this.#t=n.onTrace&&
this.kind!=="watch"?new ne(e):void 0}get deadline(){return this.#s}get cutoff(){return this.#s-Math.min(Mn,this.#e.timeoutMs/
10)}get mayHedgeStall(){return this.#i<=1&&this.#e.request.length<En}get hasError(){return this.#r!==void 0}get retryNeed(){
if(this.kind!=="watch")return this.#i<=1?"firstRetry":"laterRetry"}get backoffMs(){return Math.min(_n*2**this.#i,kn)}renew(e){
return!this.#e.isPatient||e<this.cutoff?!1:(this.#s=e+this.#e.timeoutMs,!0)}excuse(e){this.#e.isPatient&&(this.#s+=e)}hasTimeLeft(e,t){
return this.#i>0?!0:this.#s-e>=Math.min(t,this.#e.timeoutMs*3/4)}mayHedge(e){return(this.kind==="read"||this.kind==="wri\
te")&&e<this.cutoff}overdueAt(e){let t=e+xn*2**(this.#i-1);return this.mayHedge(t)?t:this.deadline}beginAttempt(e,t,n){let{
request:i,timeoutMs:r}=this.#e;e-this.waitingSince>r/2&&(this.#r??=Be(t)),this.place="sent",this.node=t,this.#i++,this.#n++,
this.#t?.onSent(e,this.#o);let o=this.deadline-e,a=Math.min(Sn,o/3)+2*n,c=Math.floor(Math.max(o-a,o/4,1));return{tag:this.#o,
timeoutMs:c,request:i,isTraced:this.#t!==void 0}}onReply(e,t,{tag:n,stages:i}){return this.#t?.onReply(e,n,t,i),this.place===
"sent"&&n===this.#o}onError(e){e.fate!=="unknown"&&this.#n--,this.#r=e}succeed(e){this.#a(),this.#e.resolve(e)}fail(e){this.
abandon(this.#r??e)}abandon(e){if(this.#n>0&&(this.kind==="write"||this.kind==="placement")){let t=e.fate==="unknown"?"":
"; an attempt may yet apply",{requestId:n}=this.#e;e={...e,fate:"unknown",message:e.message+t,requestId:n}}else e.fate===
"unknown"&&e.reason!=="request_id_expired"&&(e={...e,fate:"retry"});this.#a(),this.#e.reject(new l(e))}get#o(){return this.
serial*$e+this.#i%$e}#a(){this.place="ended";let e=this.#t?.trace;e&&queueMicrotask(()=>this.#e.onTrace?.(e))}};var Y=s=>({test:"exists",key:s,exists:!0}),I=s=>({test:"exists",key:s,exists:!1});function _t(s,e,t){return{test:"versio\
n",key:s,is:e,operand:t}}function O(s,e,t){return{kind:"put",key:s,value:e,ttlMs:t?.ttlMs}}var W=s=>({kind:"remove",key:s}),kt=(s,e)=>({kind:"add",
key:s,delta:e});var re=0,bn=1,V=2,vn=5,An=10,bt=4096,Rn=1<<18,Tn=/[\ud800-\udfff]/u,C=class{#e=new Uint8Array(bt);#t=0;get length(){return this.#t}uint(e,t){
if(t===void 0)return this;if(!Number.isSafeInteger(t)||t<0)throw new RangeError(`${t} is not a whole number of zero or m\
ore`);return this.#i(e,re),this.#n(t),this}uint32(e,t){return t===void 0?this:this.uint(e,Math.min(t,4294967295))}bool(e,t){
return t===void 0?this:this.uint(e,t?1:0)}uint64(e,t){if(t===void 0)return this;if(BigInt.asUintN(64,t)!==t)throw new RangeError(
`${t} is not a version`);for(this.#i(e,re);t>0x7fn;t>>=7n)this.#e[this.#t++]=Number(t&0x7fn)|128;return this.#e[this.#t++]=
Number(t),this}sint64(e,t){if(typeof t=="number"&&!Number.isSafeInteger(t))throw new RangeError(`${t} is not a safe inte\
ger: use a bigint`);let n=BigInt(t);if(BigInt.asIntN(64,n)!==n)throw new RangeError(`${n} is beyond 64 bits`);return this.
uint64(e,n<<1n^n>>63n)}text(e,t){if(typeof t!="string")throw new TypeError(`expected a string, and got ${typeof t}`);if(!Tn.
test(t))return this.bytes(e,t);throw new l(M("malformed",`${JSON.stringify(t)} is not valid Unicode`))}optionalBytes(e,t){
return t===void 0?this:this.bytes(e,t)}bytes(e,t){if(typeof t=="string"&&this.#s(e,t))return this;let n=dt(t);if(!ArrayBuffer.
isView(n)||n.BYTES_PER_ELEMENT!==1)throw new TypeError(`expected a string or a Uint8Array, and got ${typeof t}`);return this.#i(
e,V),this.#n(n.length),this.raw(n)}raw(e){return this.#r(e.length),this.#e.set(e,this.#t),this.#t+=e.length,this}message(e,t){
this.#i(e,V);let n=++this.#t;t(this);let i=this.#t-n,r=0;for(let o=i>>>7;o>0;o>>>=7)r++;return r>0&&(this.#r(r),this.#e.
copyWithin(n+r,n,n+i)),this.#t=n-1,this.#n(i),this.#t+=i,this}take(){let e=this.#e.slice(0,this.#t);return this.clear(),
e}clear(){this.#t=0,this.#e.length>Rn&&(this.#e=new Uint8Array(bt))}#s(e,t){if(t.length>127)return!1;let n=this.#t;this.#i(
e,V),this.#n(t.length),this.#r(t.length);for(let i=0;i<t.length;i++){let r=t.charCodeAt(i);if(r>127)return this.#t=n,!1;
this.#e[this.#t++]=r}return!0}#i(e,t){this.#r(2*An),this.#n(e<<3|t)}#n(e){for(;e>127;e=Math.floor(e/128))this.#e[this.#t++]=
e%128|128;this.#e[this.#t++]=e}#r(e){if(this.#t+e<=this.#e.length)return;let t=new Uint8Array(Math.max(2*this.#e.length,
this.#t+e));t.set(this.#e),this.#e=t}},De=new C;function X(s){return De.clear(),s(De),De.take()}var $=class{#e;#t=0;#s;#i=-1;#n=re;constructor(e){
this.#e=new Uint8Array(e.buffer,e.byteOffset,e.length),this.#s=e.length}next(){if(this.#t===this.#i&&this.#r(),this.#t===
this.#s)return 0;let e=this.uint();if(e<8||e>4294967295)throw new RangeError("a field has no valid number");return this.#n=
e&7,this.#i=this.#t,e>>>3}uint(){for(let e=0,t=1;t<2**64;t*=128){let n=this.#e[this.#o(1)];if(e+=(n&127)*t,n<128)return e}
throw new RangeError("an integer is too long")}bool(){return this.uint()!==0}uint64(){let e=this.#t,t=this.uint();return Number.
isSafeInteger(t)?BigInt(t):this.#e.subarray(e,this.#t).reduceRight((i,r)=>i<<7n|BigInt(r&127),0n)}sint64(){let e=this.uint64();
return e>>1n^-(e&1n)}bytes(){return this.#e.slice(this.#o(this.uint()),this.#t)}text(){return E(this.#e.subarray(this.#o(
this.uint()),this.#t))}message(e){let t=this.#s,n=this.#o(this.uint()),i=this.#t;this.#t=n,this.#s=i;let r=e(this);return this.#t=
i,this.#s=t,r}packed(e){if(this.#n!==V)return e();this.message(()=>{for(;this.#t<this.#s;)e()})}#r(){if(this.#n===re)this.
uint();else if(this.#n===V)this.#o(this.uint());else if(this.#n===bn)this.#o(8);else if(this.#n===vn)this.#o(4);else throw new RangeError(
"a field has an unknown type")}#o(e){if(e>this.#s-this.#t)throw new RangeError("the message is cut short");return this.#t+=
e,this.#t-e}};function vt({name:s,...e}){return X(t=>gt(t,{...e,partition:s}))}function At(s){let{partition:e,...t}=xt(new $(s));return{
...t,name:e}}var ce="~transfer/out/",oe="~transfer/in/";async function Rt(s,e,t){let{id:n,source:i,destination:r,value:o}=s,a=[Y(oe+n),
I(e)],c=await ae(r.transact([W(oe+n),O(e,o)],{...t,when:a}));return c?.applied===!1&&c.failedCondition===1?"blocked":(await ae(
i.delete(ce+n,t)),c?void 0:"destination_finished")}async function Tt(s,e){let t=0;for await(let{id:n,record:i}of Ue(s,oe,
e)){let r=s.sibling(i);if((await ae(r.get(i.key,e)))?.version===i.version)continue;let a=r.get(ce+n,e).then(c=>!c);await ae(
a)&&(await s.delete(oe+n,e),t++)}return t}async function*Ue(s,e,t){for await(let{key:n,value:i}of s.scan({...t,prefix:e})){
let r;try{r=At(i)}catch{throw new l(M("malformed",`${n} in ${s} is not a transfer's record`))}yield{id:n.slice(e.length),
record:r}}}function ae(s){return s.catch(e=>P(e,"finished")?void 0:Promise.reject(e))}var B="~transfer/held/",He="~transfer/done/",Cn=6e5,Ln={missing:"the item is not in the source, or changed while the tra\
nsfer began",occupied:"the destination's key is in use",not_begun:"the transfer did not begin",blocked:"the destination'\
s key came into use: free it, or finish the transfer with another",destination_finished:"the destination has finished, a\
nd takes no item",interrupted:"the transfer was interrupted, so finish the source's unfinished transfers"},D=class extends Error{name="\
TransferError";reason;constructor(e,t){super(Ln[e]+(t?`: ${t.message}`:""),t&&{cause:t}),this.reason=e}},he=class{id;source;sourceKey;destination;key;value;constructor(e,t,n){
let{keyspace:i,name:r,sourceKeyspace:o,sourceKey:a}=n;this.id=e,this.source=t,this.sourceKey=a||void 0,this.value=n.value,
!a||o===t.keyspace?[this.destination,this.key]=[t.sibling(n),n.key]:i===o?[this.destination,this.key]=[t.sibling({keyspace:t.
keyspace,name:r}),n.key]:[this.destination,this.key]=[t,a]}async finish({as:e=this.key,...t}={}){let n=de(t),r=await(this.
sourceKey?this.#e(E(e),this.sourceKey,n):Rt(this,e,n)).catch(ze("interrupted"));if(r)throw new D(r)}async#e(e,t,n){let i="\
blocked";try{if((await this.#t(this.destination,e,"delivered",n)).applied)return}catch(a){if(!P(a,"finished"))throw a;await this.#t(
this.source,t,"returned",n),i="destination_finished"}if(await this.source.get(B+this.id,n))return i;let r=await this.source.
get(He+this.id,n);if(r)return r.text==="delivered"?void 0:"destination_finished";let o="the source has neither the parce\
l nor its receipt";throw new l({reason:"request_id_expired",fate:"unknown",message:o})}#t(e,t,n,i){let r=O(He+this.id,n,
{ttlMs:Cn}),o={when:[Y(B+this.id)],do:[W(B+this.id),r]};return $t(this.source,o,e,Nt(t,this.value),i)}};async function It(s,e,t,n){
let i=await s.get(e,n).catch(ze("not_begun"));if(!i)throw new D("missing");await Ot(s,Pt(i),t,Nt(n.as??i.key,i.value),n)}
async function Ct(s,e,t,n){let i=s.newRequestId(),r={keyspace:t.keyspace,name:t.name,key:E(n.as??e.key),value:Uint8Array.
from(e.value),sourceKeyspace:s.keyspace,sourceKey:e.key},o=Pt(e);return o.when.push(I(B+i),I(He+i)),o.do.push(O(B+i,vt(r))),
await Ot(s,o,t,{when:[I(r.key)],do:[]},n),new he(i,s,r)}async function Lt(s,e){let[t,n]=[[],de(e)];for(let i of[ce,B])for await(let{
id:r,record:o}of Ue(s,i,n))t.push(new he(r,s,o));return t}function qt(s,e){return Tt(s,de(e))}function Pt({key:s,version:e}){
return{when:[Y(s),_t(s,"==",e)],do:[W(s)]}}function Nt(s,e){return{when:[I(s)],do:[O(s,e)]}}async function Ot(s,e,t,n,i){
let r=await $t(s,e,t,n,de(i)).catch(o=>ze(o?.fate==="unknown"?"interrupted":"not_begun")(o));if(!r.applied)throw new D(r.
failedCondition<e.when.length?"missing":"occupied")}function $t(s,e,t,n,i){let r=s.keyspace===t.keyspace&&s.name===t.name?
[{in:s,when:[...e.when,...n.when],do:[...e.do,...n.do]}]:[{in:s,...e},{in:t,...n}];return s.trade(r,i)}var de=({signal:s,
timeoutMs:e,onTrace:t})=>({signal:s,timeoutMs:e,onTrace:t});function ze(s){return e=>{throw e instanceof l?new D(s,e):e}}var Pn=8e3,Nn=200,On=1e3,$n=3;async function*Fe(s,e){let{prefix:t,signal:n}=e,{after:i}=e,r=()=>s.step(t,i,{signal:n,timeoutMs:Pn});
for(;;){let{through:o,changes:a}=await Ut(s,n,r);(i===void 0||o>i)&&(i=o),yield{through:i,changes:a}}}async function Ge(s,e,t=n=>n()){
let{prefix:n,signal:i}=e,r=new Map,o=d=>t(()=>s.step(n,d,{signal:i})),a,c;do{await o();let d=await t(()=>s.page({prefix:n,
start:c},On,i));for(let h of d.items)r.set(h.key,h);for(a??=d.version;a<d.version;){let{through:h,changes:u}=await o(a);
Dt(r,u),h>a&&(a=h)}c=d.next}while(c!==void 0);return{version:a,items:r}}async function*Bt(s,e){let{signal:t}=e;for(let n=1;;n++)
try{let i=await Ge(s,e,r=>Ut(s,t,r));n=0,yield i;for await(let{through:r,changes:o}of Fe(s,{...e,after:i.version}))o.length!==
0&&(i={version:r,items:Dt(new Map(i.items),o)},yield i)}catch(i){if(!P(i,"changes_gone")||n===$n)throw i}}function Dt(s,e){
for(let t of e.flatMap(n=>n.edits))t.kind==="put"?s.set(t.key,t.item):t.kind==="deleted"?s.delete(t.key):s.clear();return s}
async function Ut(s,e,t){for(;;){try{return await t()}catch(n){if(!(n instanceof l&&n.fate!=="refused")||n.reason==="abo\
rted")throw n}await s.pause(Nn,e)}}var Dn=(8<<20)-128,Un=65472,Hn={"==":T.equal,"!=":T.not_equal,"<":T.less,"<=":T.less_or_equal,">":T.greater,">=":T.greater_or_equal};
function x(s){let e=X(t=>ee(t,s));if(e.length>Dn)throw new l(M("request_too_large",`${e.length} bytes are too many`));return e}
var Ht=({keyspace:s,name:e},t)=>x({get:{keyspace:s,partition:e,key:t}}),Ke=({keyspace:s,name:e},t,n,i)=>x({scan:{keyspace:s,
partition:e,limit:n,reverse:i,...Ye(t)}}),zt=({keyspace:s,name:e},t)=>x({count:{keyspace:s,partition:e,...Ye(t)}}),Ft=({
keyspace:s,name:e},t)=>x({outcome:{keyspace:s,partition:e,requestId:t}}),Gt=({keyspace:s,name:e},t="",n)=>x({watch:{keyspace:s,
partition:e,prefix:t,after:n}}),Kt=({keyspace:s,name:e},t,n,i,r)=>x({put:{keyspace:s,partition:e,requestId:t,key:n,value:i,
ttlMs:fe(r)}}),jt=({keyspace:s,name:e},t,n)=>x({delete:{keyspace:s,partition:e,requestId:t,key:n}});function Yt({keyspace:s,
name:e},t,n,i){Ve(n.length+i.length);let[r,o]=[n.map(os),i.map(We)];return x({transact:{keyspace:s,partition:e,requestId:t,
conditions:r,actions:o}})}function ue(s,e){let t=e.map(n=>({keyspace:n.in.keyspace,partition:n.in.name,requestId:"",conditions:(n.
when??[]).map(os),actions:(n.do??[]).map(We)}));return Ve(t.reduce((n,i)=>n+1+i.conditions.length+i.actions.length,0)),x(
{trade:{requestId:s,parts:t}})}function Wt({keyspace:s,name:e},t,n,i,r){Ve(r.length);let[o,a]=[fe(i),r.map(We)];return x(
{issuePartition:{keyspace:s,prefix:e,requestId:t,zone:n,lifetimeMs:o,actions:a}})}var Vt=({keyspace:s,name:e},t)=>x({deletePartition:{
keyspace:s,partition:e,requestId:t}}),Xt=({keyspace:s,name:e},t,n)=>x({expirePartition:{keyspace:s,partition:e,requestId:t,
ttlMs:fe(n)}}),Zt=({keyspace:s,name:e},t)=>x({createPartition:{keyspace:s,partition:e,site:t}}),Jt=({keyspace:s,name:e})=>x(
{locate:{keyspace:s,partition:e}}),je=()=>1+Math.floor(Math.random()*2**52),Qt=({keyspace:s,name:e},t)=>x({move:{keyspace:s,
partition:e,site:t,moveId:je()}}),es=({keyspace:s,name:e},t)=>x({pin:{keyspace:s,partition:e,site:t,moveId:je()}}),ts=({
keyspace:s,name:e})=>x({pin:{keyspace:s,partition:e,moveId:je()}}),ss=(s,e,t)=>X(n=>pt(n,{token:s,site:e,inParts:t}));function ns(s,{
tag:e,timeoutMs:t,request:n,isTraced:i}){s.message(lt,r=>ee(r,{tag:e,timeoutMs:t,trace:i||void 0}).raw(n))}var is=s=>qe(
s,{ping:!0}),rs=(s,e)=>qe(s,{demand:e}),Ye=({start:s="",end:e,prefix:t=""})=>({start:s,end:e,prefix:t});function os(s){let{
key:e}=s;if(s.test==="exists")return{key:e,exists:s.exists};let t=Hn[s.is];if(t===void 0)throw new RangeError(`${s.is} i\
s not a comparison`);switch(s.test){case"version":return{key:e,compare:t,version:s.operand};case"value":return{key:e,compare:t,
value:s.operand};case"integer":return{key:e,compare:t,integer:s.operand}}}function We(s){switch(s.kind){case"put":return{
put:{key:s.key,value:s.value,ttlMs:fe(s.ttlMs)}};case"remove":return{delete:s};case"add":return{add:s};case"get":return{
get:s};case"max":return{max:s};case"removeRange":return{deleteRange:{limit:zn(s.limit),...Ye(s)}}}}function Ve(s){if(!(s<=
Un))throw new l(M("too_many_steps",`${s} steps are too many`))}function fe(s){if(s!==void 0){if(typeof s!="number"||s<0)
throw new RangeError(`${s} is not a time in milliseconds`);return Math.ceil(s)}}function zn(s){if(s===void 0||typeof s==
"number"&&s>=1)return s;throw new RangeError(`${s} is not a limit: it must be at least 1`)}var Fn=1e3,le=class s{keyspace;name;#e;#t;constructor(e,t,n){this.keyspace=t,this.name=n,this.#e=e,this.#t=N(t,n)}toString(){
return this.#t.name}async get(e,t){return(await this.lookUp(e,t)).item}async lookUp(e,t){return this.#n("read",Ht(this,e),
t)}scan(e={}){return this.#s(Z(e))}async*#s(e){let{limit:t=1/0,start:n,end:i}=e;for(;t>0;){let r=Math.min(t,Fn),{items:o,
next:a}=await this.page({...e,start:n,end:i,limit:r});if(yield*o,a===void 0)return;t-=o.length,e.reverse?i=a:n=a}}async page(e={}){
let t=Ke(this,e,e.limit,e.reverse);return this.#n("read",t,e)}async count(e={}){return(await this.#n("read",zt(this,e),e)).
count}async put(e,t,n){return this.#r(n,i=>Kt(this,i,e,t,n?.ttlMs))}async delete(e,t){let n=await this.#r(t,i=>jt(this,i,
e));return n.applied&&n.results[0]===!0}async add(e,t,n){return(await this.transact([kt(e,t)],n)).results[0]}async transact(e,t){
return this.#r(t,n=>Yt(this,n,t?.when??[],e))}async outcome(e,t){let n=Ft(this,e),{written:i,rejected:r}=await this.#n("\
read",n,t);return r?{applied:!1,rejection:new l(r)}:i}async destroy(e){return this.#r(e,t=>Vt(this,t))}async expireIn(e,t){
return this.#r(t,n=>Xt(this,n,e??void 0))}watch(e){return Gn(this.updates(e))}updates(e={}){return Fe(this.#i,Z(e))}snapshot(e={}){
return Ge(this.#i,Z(e))}mirror(e={}){return Bt(this.#i,Z(e))}async create(e=this.#e.dispatcher.identity.site,t){return this.#n(
"placement",Zt(this,e),t)}async locate(e){return this.#n("read",Jt(this),e)}async moveTo(e,t){return this.#n("placement",
Qt(this,e),t)}async pin(e,t){return this.#n("placement",es(this,e),t)}async unpin(e){return this.#n("placement",ts(this),
e)}transfer(e,t,n={}){return It(this,e,t,Z(n))}beginTransfer(e,t,n={}){return Ct(this,e,t,n)}unfinishedTransfers(e={}){return Lt(
this,e)}sweepTickets(e={}){return qt(this,e)}sibling({keyspace:e,name:t}){return new s(this.#e,e,t)}trade(e,t){return this.#r(
t,n=>ue(n,e))}newRequestId(){return this.#e.newRequestId()}get#i(){return{page:(e,t,n)=>this.#n("read",Ke(this,e,t),{signal:n,
isPatient:!0}),step:(e,t,n)=>this.#n("watch",Gt(this,e,t),n),pause:(e,t)=>this.#e.pause(e,t)}}#n(e,t,n){return this.#e.call(
e,this.#t,t,n)}#r(e,t){let n=e?.requestId,i=n||this.#e.newRequestId(),r=this.#e.call("write",this.#t,t(i),e,i);return n?
r.catch(o=>j(o,n)):r}};function Z(s){let e=g=>g instanceof Uint8Array?E(g):g,{prefix:t,start:n,end:i,as:r,reverse:o,limit:a,
after:c,signal:d,timeoutMs:h,onTrace:u}=s;return{...{prefix:e(t),start:e(n),end:e(i),as:e(r)},reverse:o,limit:a,after:c,
signal:d,timeoutMs:h,onTrace:u}}async function*Gn(s){for await(let{changes:e}of s)yield*e}var pe=class{#e;constructor(e){this.#e=e}get site(){return this.#e.dispatcher.identity.site}get zone(){return this.topology.
zones.find(e=>e.sites.includes(this.site)).name}get topology(){return this.#e.topology}get stats(){return{...this.#e.dispatcher.
stats}}partition(e,t){return new le(this.#e,e,E(t))}async issue(e,t,n){let{lifetimeMs:i,prefix:r="",requestId:o}=n;if(o&&
!n.birthZone){let w="with a requestId, give the birthZone of its first attempt";throw new l(M("malformed",w))}let a=n.birthZone||
this.zone,c=o||this.newRequestId(),d={keyspace:e,name:E(r)},h=Wt(d,c,a,i,t),u=N(e,c),{name:f,...g}=await this.#e.call("w\
rite",u,h,n,c).catch(w=>j(w,o,a));g.leader!==void 0&&this.#e.dispatcher.noteLeader(N(e,f),g.leader);let m=g.results;return{
...g,results:m,partition:this.partition(e,f)}}async trade(e,t){let n=t?.requestId,i=n||this.#e.newRequestId(),r=N(e[0]?.
in.keyspace??"",e[0]?.in.name??""),o=this.#e.call("write",r,ue(i,e),t,i);return n?o.catch(a=>j(a,n)):o}newRequestId(){return this.#e.
newRequestId()}setToken(e){this.#e.dispatcher.setIdentity({token:e.trim(),site:this.site},this.topology)}setSite(e){this.#e.
setSite(e)}close(){this.#e.close()}[Symbol.dispose](){this.close()}};var cs={now:()=>performance.now(),random:Math.random,setTimer(s,e){let t=setTimeout(e,s);return()=>clearTimeout(t)}},A=(s,e)=>e*
(1+s.random())/2;function U(s,e,t){return new Promise(n=>{if(t?.aborted)return n();let i=()=>{r(),t?.removeEventListener(
"abort",i),n()},r=s.setTimer(e,i);t?.addEventListener("abort",i)})}var hs="7400";function ds(s){let e=s.map(t=>t.trim()).filter(Boolean);if(e.length===0)throw new TypeError("give the addr\
ess of at least one node");return e.map(t=>{let n=us(t.includes("://")?t:`https://${Kn(t)}`);if(n&&/^https?:$/.test(n.protocol)&&
!n.username&&!t.endsWith(":"))return n.origin;throw new TypeError(`"${t}" is not an address: write HOST, HOST:PORT, [IPV\
6]:PORT or a URL`)})}function Kn(s){let e=s.replace(/\/+$/,""),[,t="",n]=/^(.*):(\d+)$/.exec(e)??[],i=n&&(!Xe(e)||Xe(t)&&
n===hs),[r,o]=i?[t,n]:[e,hs];return Xe(r)?`[${r}]:${o}`:`${r}:${o}`}var Xe=s=>us(`https://[${s}]`)!==void 0;function us(s){
try{return new URL(s)}catch{return}}var jn=200,Yn=2e3;async function H(s,e){let{urls:t,signal:n,timeoutMs:i,site:r=""}=e,o={authorization:`Bearer ${e.token}`};
/^[ -~]+$/.test(r)&&(o["edgeward-site"]=r);let a=s.now();s.lookUp&&await s.lookUp(t,n);let c=new AbortController,d=y("un\
reachable",`none of these answered: ${t.join(", ")}`),h,u=()=>c.abort(),f=s.setTimer(i,u);n?.addEventListener("abort",u),
n?.aborted&&u();let g=new Map,m=async w=>{g.set(w,s.now()+Yn);try{let p=await s.get(`${w}/v1/get-topology`,o,c.signal);h??=
{...Wn(JSON.parse(p),e),url:w,tookMs:s.now()-a},u()}catch(p){if(c.signal.aborted)return;d=p instanceof l?p:{...y("unreac\
hable",`${w}: ${p}`),cause:p},d.fate==="refused"&&u()}g.delete(w)};for(let w=0;!c.signal.aborted;w++){let p=t[w%t.length],
k=U(s,jn,c.signal),L=s.now()<(g.get(p)??0)?k:m(p);await(w+1<t.length?Promise.race([L,k]):k)}if(f(),n?.removeEventListener(
"abort",u),h)return h;throw new l(n?.aborted?K(n):d)}function Wn(s,{urlOf:e}){if(s.error){let{reason:a="unspecified",fate:c,
message:d=""}=s.error;throw new l({reason:a,message:d,fate:c==="refused"?c:"retry"})}let t=new Map;for(let a of s.zones)
for(let c of a.sites)for(let{id:d=0,client_address:h,public_url:u}of c.nodes??[]){let f=e(h,u||void 0);t.set(d,{id:d,url:f,
site:c.name,zone:a.name})}let n=s.zones.map(({name:a,sites:c,round_trips_ms:d=[]})=>({name:a,sites:c.map(h=>h.name),roundTripsMs:d})),
{cluster:i="",catalog_version:r=0,node:o=0}=s;return{topology:{cluster:i,catalogVersion:r,zones:n,nodes:t},node:t.get(o)}}var Vn=1e3,Xn=2,fs={seeds:[],follow:s=>s.topology};async function ls(s,e,{topology:t,node:n,url:i,tookMs:r},o){let a=[...t.
nodes.values()],c=t.zones.find(p=>p.sites.includes(o)),d=a.filter(p=>p.zone===c?.name),h=d.find(p=>p===n)??d[0],u=n??h,f=e.
urls.filter(p=>a.every(k=>k.url!==p));if(!c||!u||!f.includes(i))return fs;let m=[...new Set([u,...d.slice(0,Xn)])].map(p=>p.
url);try{return await H(s,{...e,urls:m,timeoutMs:Vn+2*r}),fs}catch(p){if(!(p instanceof l)||e.signal?.aborted)throw p}let w={
seeds:f,url:i,follow(p){f.includes(p.url)&&(w.url=p.url);let k=new Map(p.topology.nodes);for(let L of h?[h]:p.topology.nodes.
values())k.set(L.id,{...L,url:w.url});return{...p.topology,nodes:k}}};return w}var Zn={firstRetry:0,laterRetry:1e3,overdueHedge:1e3,stallHedge:1800},ge=class{#e=2e3;#t;constructor(e){this.#t=e}onSuccess(e){
this.#e=Math.min(this.#e+.2+Number(e),2e3)}onTick(e){this.#e=Math.min(this.#e+(e-this.#t)*.1,2e3),this.#t=e}spend(e){let t=this.#e>=
Zn[e]+1;return t&&this.#e--,t}};var Jn={calls:{least:30,most:30},recovery:{least:200,most:200},watches:{least:200,most:5e3},nothing:{least:2e3,most:16e3}},
Qn=.75,_={None:0,Stalled:1,Silent:2,Dead:3},me=class{#e;#t=_.None;#s;#i;#n;#r;#o=0;#a=0;#h=-1/0;#c;constructor(e,t){this.#s=
this.#r=e,this.#e=t}get roundTripMs(){return this.#e}get suspicion(){return this.#t}get uploadMs(){return this.#a*1e-4}isStarved(e){
return e<this.#h}isInSlowMessage(e){return e-(this.#c??e)>=this.#e+20}onSent(e,t,n){this.#a+=t,this.#s=Math.min(this.#s,
e+this.#u(n,"batch"))}onHeard(e,t,n){if(this.#c=t==="part"?this.#c??e:void 0,t==="pong"&&this.#i!==void 0){let i=Math.min(
e-this.#i,4*this.#e+4);this.#e+=(i-this.#e)/4,this.#i=void 0}this.#d(e)>=120&&(this.#h=e+5e3),t!=="part"&&(this.#o=Math.
max(e-this.#r,Qn*this.#o),this.#r=e),this.#s=e+this.#u(n,t),this.#n=void 0,this.#a=0,this.#t=_.None}takePing(e){return this.#n||
e<this.#s?!1:(this.#i??=e,this.#n={since:e,excusedMs:this.uploadMs},!0)}judge(e,t,n){if(!this.#n)return;this.#n.excusedMs+=
Math.min(t,e-this.#n.since);let i=this.#d(e),r=n?3e3:0,o=_.None;return i>=2e3+r?o=_.Dead:i>=120+r?o=_.Silent:i>=4+this.#e/
2&&(o=_.Stalled),o>this.#t?this.#t=o:void 0}#d(e){return this.#n?e-(this.#n.since+this.#n.excusedMs+this.#e):0}#u(e,t){if(t===
"part")return 100;let{least:n,most:i}=Jn[e];return Math.min(e!=="calls"||t==="pong"?Math.max(2*this.#o,n):2*this.#e+4,i)}};var ei=16<<20;function gs(s){return new Map(Object.entries(s).map(([e,t])=>[t,e]))}var ti=gs(q),si=gs(ft),we=class{#e;read(e){
let t=ps(e);if(!t.part)return t;let n=(this.#e??=new C).raw(t.part.bytes);if(n.length>ei)throw new RangeError("a batch i\
s too large");return t.part.isLast?ps(n.take()):void 0}};function ps(s){let e=yt(new $(s)),{callLimit:t,destinationLimit:n,
maxWaitMs:i,minTimeMs:r,avoid:o,slow:a}=e,{catalogVersion:c,pong:d,receiving:h}=e,u={callLimit:t,destinationLimit:n,maxWaitMs:i,
minTimeMs:r,avoid:o,slow:a},f={replies:e.replies.map(ni),advice:u,catalogVersion:c,pong:d,receiving:h};return e.part.length>
0&&(f.part={bytes:e.part,isLast:!1}),e.lastPart.length>0&&(f.part={bytes:e.lastPart,isLast:!0}),e.error&&(f.error=Je(e.error)),
f}function ni(s){let e={tag:s.tag,response:ii(s)};s.successor!==void 0&&(e.successor=s.successor),s.error&&(e.error=Je(s.
error));for(let t of s.trace){let[n,i]=[e.stages??={},se[t.stage]??"unknown"];n[i]=(n[i]??0)+t.micros/1e3}return e}function ii(s){
if(s.write)return Ze(s.write);if(s.get){let{version:e,leader:t,item:n}=s.get;return{version:e,leader:t,item:n&&ye(n)}}if(s.
scan)return{...s.scan,items:s.scan.items.map(ye)};if(s.watch)return{...s.watch,changes:s.watch.changes.map(ai)};if(s.outcome){
let{leader:e,written:t,rejected:n}=s.outcome;return{leader:e,written:t&&Ze(t),rejected:n&&Je(n)}}if(s.location){let{version:e,
leader:t,site:n,zone:i,bytes:r,pinned:o}=s.location;return{version:e,leader:t,site:n,zone:i,bytes:r,pinned:o}}return s.issued?
hi(s.issued):s.count}var Je=({reason:s,fate:e,message:t,leader:n,retryAfterMs:i})=>({reason:ti.get(s)??"unspecified",fate:si.
get(e)??"unknown",message:t,leader:n,retryAfterMs:i||void 0}),ri=864e13;function ye({key:s,value:e,version:t,expiresAtMs:n}){
return new te(s,e,t,n===void 0?void 0:new Date(Math.min(n,ri)))}function Ze({version:s,leader:e,failedCondition:t,results:n}){
return t===void 0?{applied:!0,version:s,leader:e,results:n.map(oi)}:{applied:!1,version:s,leader:e,failedCondition:t}}var oi=s=>s.
existed??s.sum??s.max??s.deletedRange??(s.got?.item&&ye(s.got.item)),ai=({version:s,edits:e})=>({version:s,edits:e.map(t=>ci(
t,s))});function ci({kind:s,key:e,value:t,expired:n,expiresAtMs:i},r){switch(s){case Q.put:return{kind:"put",key:e,item:ye(
{key:e,value:t,version:r,expiresAtMs:i})};case Q.deleted:return{kind:"deleted",key:e,expired:n};case Q.partition_deleted:
return{kind:"partition_deleted",expired:n};default:throw new RangeError(`an edit is of the unknown kind ${s}`)}}function hi({
partition:s,endsAtMs:e,write:t}){let n=t&&Ze(t);if(!n?.applied)throw new RangeError("a new partition comes without its f\
irst write");return{...n,name:s,endsAt:new Date(e)}}var xe=class{#e=[];#t=[];push(e){this.#e.push(e)}unshift(e){this.#t.push(e)}shift(){return this.#t.length===0&&([this.#t,
this.#e]=[this.#e.reverse(),this.#t]),this.#t.pop()}},z=class{#e;#t=new Map;#s=new xe;#i=0;#n=0;constructor(e){this.#e=e}get size(){
return this.#i}push(e){let t=this.#e(e);this.#t.get(t)?.add(e)||(this.#t.set(t,new Set([e])),this.#s.push(t)),this.#i++}shift(){
let e=this.#r();if(e===void 0)return;let t=this.#s.shift(),n=this.#t.get(t);n.delete(e),this.#i--;let[i]=n,r=this.#r(),o=i&&
r&&r.waitingSince-i.waitingSince>250;return this.#n=o?(this.#n+1)%4:0,i===void 0?this.#t.delete(t):this.#n>0?this.#s.unshift(
t):this.#s.push(t),e}#r(){for(let e;(e=this.#s.shift())!==void 0;){let[t]=this.#t.get(e);if(t!==void 0)return this.#s.unshift(
e),t;this.#t.delete(e)}}delete(e){!this.#t.get(this.#e(e))?.delete(e)||--this.#i>0||(this.#t.clear(),this.#s=new xe)}leading(e){
let t=[];for(let n of this.#t.values())for(let i of n){if(!e(i))break;t.push(i)}return t}},Se=class{#e=new Map;#t=new Map;#s;constructor(e){
this.#s=Math.floor(e)}set(e,t){this.clear(e);let n=Math.max(Math.ceil(t),this.#s);this.#e.set(e,n),this.#t.get(n)?.add(e)||
this.#t.set(n,new Set([e]))}clear(e){let t=this.#e.get(e);if(t===void 0)return;this.#e.delete(e);let n=this.#t.get(t);n.
delete(e),n.size===0&&this.#t.delete(t)}takeDue(e){let t=[],n=i=>this.#t.get(i)?.forEach(r=>t.push(r));if(e-this.#s<1e3)
for(let i=this.#s;i<=e;i++)n(i);else for(let i of this.#t.keys())i<=e&&n(i);this.#s=Math.floor(e)+1;for(let i of t)this.
clear(i);return t}};var Me=class{#e=new Map;#t=new Map;get holdsNone(){return this.#t.size===0}isClear(e,t){return!this.#t.has(e)&&this.#s(e)<
t}countAwaited(e,t){let n=this.#s(e)+t;n>0?this.#e.set(e,n):this.#e.delete(e)}hold(e){let t=this.#t.get(e.destination)??
new z(n=>n.route.name);this.#t.set(e.destination,t),t.push(e)}release(e){for(let[t,n]of this.#t)if(!(this.#s(t)>=e))return this.#t.
delete(t),n.size>1&&this.#t.set(t,n),n.shift()}delete(e){let t=this.#t.get(e.destination);t?.delete(e),t?.size===0&&this.#t.
delete(e.destination)}leading(e){return[...this.#t.values()].flatMap(t=>t.leading(e))}#s(e){return this.#e.get(e)??0}};var di=65536,ui=262144,fi=20,ms={callLimit:0,destinationLimit:0,maxWaitMs:0,minTimeMs:0,avoid:!1,slow:!1},S={Good:0,Slow:1,
Avoided:2,Unreachable:3},Ee=class{node;keepalive;#e;#t;#s=new C;#i=new Me;#n=new z(e=>e.route.name);#r=new Set;#o=0;#a=ms;#h=0;#c=0;#d=-1/0;constructor(e,t,n,i){
this.node=e,this.keepalive=n,this.#e=t,this.#t=i}get standing(){return this.#a===ms||this.keepalive.suspicion>=_.Silent?
S.Unreachable:this.#a.avoid?S.Avoided:this.#a.slow?S.Slow:S.Good}get isStalled(){return this.keepalive.suspicion!==_.None}get isInExcess(){
return this.#a.maxWaitMs>0}get hasRoom(){return this.#i.holdsNone&&this.#u}get isIdle(){return this.#r.size===0&&!this.#l}get awaited(){
return[...this.#r]}get held(){return this.#g(()=>!0)}movable(e){return this.held.filter(t=>this.#a.avoid||this.#y(e,t))}advise(e){
this.#a=e}onHeard(e,t){this.keepalive.onHeard(e,t,this.#w),this.sendHeld(e)}pingIfDue(e){let t=this.keepalive.takePing(e);
return t&&is(this.#S(0)),t}noteNewCall(){this.#c++}offer(e,t){let n=this.#y(e,t);if(this.#i.isClear(t.destination,this.#f)&&
n)return this.#x(e,t);t.place="held",t.node=this.node,n?this.#i.hold(t):this.#n.push(t),this.#t.set(t,t.cutoff),this.keepalive.
onSent(e,0,"calls")}sendHeld(e){for(;this.#l;){let n=this.#a.minTimeMs===0&&this.#n.size>0&&this.#u?this.#n.shift():this.#i.
release(this.#f);if(!n)return;this.#y(e,n)?this.#x(e,n):this.#n.push(n)}}findExcess(e){return!this.isInExcess||e<this.#d?
[]:(this.#d=e+fi,this.#g(t=>e-t.waitingSince>this.#a.maxWaitMs))}forget(e){e.place==="held"&&[this.#i,this.#n].forEach(t=>t.
delete(e)),this.#r.delete(e)&&(this.#i.countAwaited(e.destination,-1),e.kind==="watch"&&this.#o--)}close(){this.#s.clear()}get#u(){
return this.#f===1/0}get#f(){return this.standing>S.Slow||this.#e.bufferedAmount>=ui?0:this.#h<this.#a.callLimit?1/0:Math.
min(this.#a.destinationLimit,(this.#r.size-this.#o)/2)}get#l(){return!this.#i.holdsNone||this.#n.size>0}get#w(){return this.#r.
size>this.#o||this.#l?"calls":this.#a.avoid||this.#a.slow?"recovery":this.#o>0?"watches":"nothing"}#y(e,t){return this.#a.
minTimeMs===0||t.hasTimeLeft(e,this.#a.minTimeMs)}#g(e){return this.#n.leading(e).concat(this.#i.leading(e))}#x(e,t){let n=t.
beginAttempt(e,this.node,this.keepalive.roundTripMs);ns(this.#S(n.request.length),n),this.#h++,this.#r.add(t),this.#i.countAwaited(
t.destination,1),t.kind==="watch"&&this.#o++,this.keepalive.onSent(e,n.request.length,this.#w),this.#t.set(t,t.overdueAt(
e+this.keepalive.uploadMs))}#S(e){return this.#s.length+e>di&&this.#M(),this.#s.length===0&&queueMicrotask(()=>this.#M()),
this.#s}#M(){this.#s.length>0&&this.#e.send(rs(this.#s,this.#c).take())}};var R=2,li=3,pi=3e3,gi=20,mi=500,wi=100,ws=3,Qe=s=>s.stream?.standing??S.Unreachable,_e=s=>Qe(s)<=S.Slow,ke=class{#e;#t;#s=new Map;#i=[];#n=R;#r=[];#o=0;#a;#h=new Map;constructor(e,t){
this.#e=e,this.#t=t}setTopology(e,t,n){let i=this.#s,r=c=>i.get(c.id)?.node.url===c.url,o=yi(t,n,c=>r(c)?-1:this.#e.random());
this.#s=new Map,this.#h=t.nodes,this.#i=o.map(({nodes:c,roundTripMs:d},h)=>({links:c.map(f=>{let g=r(f)?i.get(f.id):{node:f,
tier:h,since:e,failures:0};return g.tier=h,this.#s.set(f.id,g),g}),roundTripMs:d})),this.#c(Math.min(this.#n,o.length)),
this.#o=e;let a=new Set(this.#r);return[...i.values()].flatMap(c=>a.has(c)?[]:this.#l(e,c))}closeAll(e){return this.#c(R),
this.#o=e,this.#a=void 0,[...this.#s.values()].flatMap(t=>this.#l(e,t))}close(e,t,n){let i=this.#s.get(t),{failures:r}=i,
[o]=this.#l(e,i),a=Math.min(gi*2**r,mi);i.since=e+A(this.#e,a),i.failures=r+1,this.#t.onClosed(o,n)}stream(e){return this.#s.
get(e)?.stream}get streams(){return this.#r.map(e=>e.stream).filter(e=>e!==void 0)}get bestStanding(){return Math.min(S.
Unreachable,...this.#r.map(Qe))}get isSettled(){let e=this.#r;return e.some(_e)&&!e.some(t=>t.socket&&!t.stream)}get siteLeader(){
return this.#a}wayTo(e){let t=this.#s.get(e);if(t&&t.tier<R&&_e(t))return"direct";let n=this.#h.get(e);return n?`zone ${n.
zone}`:"unknown"}standIn(e,t){let n=r=>(this.#s.get(r)?.tier??1/0)<R,i=n(e)||n(t)?t:this.#a;return i===void 0?void 0:this.
stream(i)}noteLeader(e){this.#s.get(e)?.tier===0&&(this.#a=e)}isZoneStarved(e){let t=this.#r.filter(n=>n.tier<R);return 2*
t.filter(n=>n.stream?.keepalive.isStarved(e)).length>t.length}choose(e,t,n,i){let r=n===void 0?void 0:this.#s.get(n)?.node.
site,o,a=1/0,c=h=>{if(!_e(h)||i?.(h.stream)===!1)return!1;let u=(h.node.id===n?8:0)+(h.tier>=R?4:0)+(Qe(h)===S.Slow?2:0)+
(h.node.site===r?1:0);return u<a&&(o=h.stream,a=u),u===0},d=t===void 0?void 0:this.#s.get(t);if(d&&d.tier<R&&c(d))return o;
for(let{links:h}of this.#i.slice(0,this.#n))if(h.some((u,f)=>c(h[(e+f)%h.length])))break;return o}maintain(e,t){this.#d(
e);for(let n of this.#r)if(!n.socket)e>=n.since&&this.#u(e,n);else if(!n.stream){if(n.since=Math.min(e,n.since+t),e-n.since<
pi)continue;this.close(e,n.node.id,y("unreachable",`${n.node.url} did not answer`))}}#c(e){this.#n=e,this.#r=this.#i.slice(
0,e).flatMap(t=>t.links)}#d(e){let t=this.#i[this.#n-1],n=this.#i.findIndex(i=>i.links.some(_e));if(n<0){let i=wi+ws*t.roundTripMs,
r=this.#r.every(o=>o.failures>0);this.#n<this.#i.length&&(r||e-this.#o>=i)&&(this.#c(this.#n+1),this.#o=e)}else if(this.#n>
Math.max(R,n+1)&&t.links.every(i=>i.stream?.isIdle??!0)){for(let i of t.links)this.#l(e,i);this.#c(this.#n-1)}}#u(e,t){let{
id:n,url:i}=t.node,r=f=>this.close(this.#e.now(),n,f),o=f=>r(y("unreachable",`${i}: ${f}`)),a=f=>(...g)=>{t.socket===u&&
f(...g)},c=new we,d=()=>t.stream&&this.#t.onHeard(t.stream),h=f=>{let g;try{g=c.read(f)}catch(m){return o(m)}if(!g)return d();
if(g.error)return r(g.error);this.#t.onHeard(t.stream??=this.#f(t,u),g)},u;try{u=this.#e.open(`${i.replace(/^http/,"ws")}\
/v1/stream`,"edgeward.v1",{onOpen:a(()=>u.send(this.#t.hello())),onBytes:a(d),onMessage:a(h),onClose:a(o)})}catch(f){return o(
f)}t.socket=u,t.since=e}#f(e,t){let n=this.#e.now(),i=(n-e.since)/(2*ws),r=new me(n,Math.max(this.#i[e.tier].roundTripMs,
i));return e.failures=0,new Ee(e.node.id,t,r,this.#t.timers)}#l(e,t){let{socket:n,stream:i}=t;return Object.assign(t,{socket:void 0,
stream:void 0,since:e,failures:0}),i?.close(),n?.close(),i?[i]:[]}};function yi(s,e,t){let n=s.zones.find(a=>a.sites.includes(
e));if(!n)throw new l(M("no_such_site",`there is no site named "${e}"`));let i=s.zones.map(({name:a},c)=>({nodes:[...s.nodes.
values()].filter(d=>d.zone===a),roundTripMs:n.roundTripsMs[c]??0})),[r]=i.splice(s.zones.indexOf(n),1),o=i.map(({nodes:a,
roundTripMs:c})=>({nodes:a.map(h=>({node:h,lot:t(h)})).sort((h,u)=>h.lot-u.lot).slice(0,li).map(({node:h})=>h),roundTripMs:c}));
return[{...r,nodes:r.nodes.filter(a=>a.site===e)},{...r,nodes:r.nodes.filter(a=>a.site!==e)},...o.sort((a,c)=>a.roundTripMs-
c.roundTripMs)]}var be=class{#e;#t;#s;#i=0;#n=0;#r;constructor(e,t){this.#e=e,this.#t=t,this.#o(e.now(),2)}get isStopped(){return!this.#s}hold(e){
this.#n++,this.#i>e+2&&this.#o(e,2)}release(){this.#n--}stop(){this.#s?.(),this.#s=void 0}#o(e,t){this.#s?.(),this.#i=e+
t,this.#s=this.#e.setTimer(t,this.#a)}#a=()=>{let e=this.#e.now(),t=Math.max(0,e-this.#i-3);this.#r??=e+Math.min(t,250);
let n=e>=this.#r;n&&(this.#r=void 0),this.#o(e,this.#n>0?2:50),this.#t(e,t,n)}};var ys=100,xi=2e3,Si=1<<18,xs=M("closed","the client is closed"),ve=class{stats={calls:0,retries:0,hedges:0,overloads:0,
silences:0};#e;#t;#s;#i;#n;#r;#o=new Map;#a=new Set;#h=new Map;#c;#d=y("unreachable","no node is serving");#u={version:0,
node:-1};#f=-1/0;constructor(e,t,n,i){let r=e.now();this.#e=e,this.#c=n,this.#t=i,this.#i=new Se(r),this.#r=new ge(r),this.#s=
new ke(e,{timers:this.#i,hello:()=>ss(this.#c.token,this.#c.site,!e.hearsBytes),onHeard:(o,a)=>this.#A(o,a),onClosed:(o,a)=>this.#C(
o,a)}),this.#s.setTopology(r,t,n.site),this.#n=new be(e,(...o)=>this.#l(...o)),this.#s.maintain(r,0)}get identity(){return this.#c}get isSettled(){
return this.#s.isSettled}get newestCatalog(){return this.#u}get nearestNode(){return this.#s.choose(this.stats.calls,void 0,
void 0)?.node}start(e){let t=this.#e.now(),n=new ie(t,++this.stats.calls,e);return this.#n.isStopped?n.fail(xs):this.#o.
size>=this.#t?n.fail(y("overloaded","this client has too many calls under way")):(this.#o.set(n.serial,n),n.kind!=="watc\
h"&&this.#n.hold(t),this.#g(t,n)?.noteNewCall()),n}abandon(e,t){e.place!=="ended"&&this.#p(e).abandon(t)}noteLeader(e,t,n=t){
this.#h.size>=Si&&this.#h.clear(),this.#h.set(e.name,n<<16|t),this.#s.noteLeader(t)}setTopology(e){let t=this.#e.now();this.#_(
t,this.#s.setTopology(t,e,this.#c.site))}setIdentity(e,t){if(this.#n.isStopped)return;let n=this.#e.now(),i=this.#s.setTopology(
n,t,e.site);this.#c=e,this.#_(n,[...i,...this.#s.closeAll(n)]),this.#s.maintain(n,0)}redialAvoided(){let e=y("not_servin\
g","every node has asked to be avoided");for(let t of this.#s.streams)t.standing!==S.Avoided||!t.isIdle||this.#s.close(this.#e.
now(),t.node,e)}close(){this.#n.stop();for(let e of this.#o.values())this.abandon(e,xs);this.#s.closeAll(this.#e.now())}#l(e,t,n){
if(this.#r.onTick(e),n)for(let r of this.#i.takeDue(e))this.#v(e,r);let i=e<this.#f||this.#s.isZoneStarved(e);for(let r of this.#s.
streams)this.#I(e,r,t,i);this.#s.maintain(e,t)}#w(e){let t=this.#h.get(e.route.name);if(t===void 0)return;let n=t&65535;
if(this.#s.wayTo(n)==="direct")return n;let i=this.#s.standIn(n,t>>>16);return i?.hasRoom&&!i.isStalled?i.node:n}#y(e){if(e.
kind==="watch")return"watch";let t=this.#h.get(e.route.name);return t===void 0?"unknown":this.#s.wayTo(t&65535)}#g(e,t){
t.destination=`${this.#y(t)}/${t.route.keyspace}`;let n=this.#w(t)??this.#s.siteLeader,i=this.#s.choose(t.route.hash,n,t.
leaving);if(!i){t.place="parked",this.#a.add(t),this.#i.set(t,t.cutoff);return}return i.isStalled&&i.hasRoom&&(i=this.#S(
e,t,i.node,"stallHedge")??i),i.offer(e,t),i}#x(e){let t=[...this.#a,...this.#s.streams.flatMap(i=>i.movable(e))];t.sort(
(i,r)=>i.waitingSince-r.waitingSince);let n=t.filter(i=>e<i.cutoff);for(let i of t)e<i.cutoff?this.#m(i):this.#E(i);for(let i of n)
this.#g(e,i)}#S(e,t,n,i){if(!t.mayHedge(e)||e<this.#f)return;let r=a=>!a.isStalled&&a.hasRoom,o=this.#s.choose(t.route.hash,
this.#w(t),n,r);if(!(!o||o.node===n||!this.#r.spend(i)))return this.stats.hedges++,o}#M(e,t,n){let i=this.#S(e,t,t.node,
n);return i?(this.#m(t),t.waitingSince=e,i.offer(e,t),!0):!1}#k(e,t){let n=t.retryNeed;e>=t.cutoff?this.#E(t):!n||this.#r.
spend(n)?(this.stats.retries++,t.wasRetried=n!==void 0,t.waitingSince=e,this.#g(e,t)):this.#i.set(t,Math.min(e+A(this.#e,
ys),t.cutoff))}#E(e){e.place==="held"?(this.stats.overloads++,this.#p(e).fail(Be(e.node))):e.place==="parked"&&this.#s.bestStanding===
S.Avoided?this.#p(e).fail(y("not_serving","every node has asked to be avoided")):e.hasError?this.#p(e).fail(this.#d):(this.#m(
e),this.#i.set(e,e.deadline))}#v(e,t){if(e<this.#f&&t.renew(e)&&t.place!=="resting")return this.#i.set(t,t.place==="sent"?
t.deadline:t.cutoff);if(t.place==="held"||t.place==="parked")return this.#E(t);if(e>=t.deadline){let n=y("timed_out",`no\
 answer came from n${t.node} in time`),i=t.place==="sent"?n:this.#d;this.#p(t).fail(i)}else if(t.place==="resting")this.#k(
e,t);else if(!this.#M(e,t,"overdueHedge")){let n=e+A(this.#e,ys);this.#i.set(t,t.mayHedge(n)?n:t.deadline)}}#A(e,t){let n=this.#e.
now(),{standing:i}=e;if(t){e.advise(t.advice),t.catalogVersion>this.#u.version&&(this.#u={version:t.catalogVersion,node:e.
node});for(let r of t.replies)this.#R(n,e,r)}e.onHeard(n,t?t.pong?"pong":"batch":"part"),(t?.receiving||e.keepalive.isInSlowMessage(
n))&&(this.#f=n+xi),e.standing!==i&&this.#x(n)}#R(e,t,n){let i=this.#o.get(Et(n.tag));if(!i)return;let r=i.onReply(e,t.node,
n),o=(n.response??n.error)?.leader;if(o!==void 0&&this.noteLeader(i.route,o,n.successor),n.response)return this.#r.onSuccess(
r&&i.wasRetried),this.#p(i).succeed(n.response);let a=n.error??{reason:"unspecified",fate:"unknown",message:"no response"};
a.reason==="no_such_keyspace"&&(a={...a,fate:"refused"}),i.onError(a),r&&this.#T(e,i,t,a)}#T(e,t,n,i){this.#m(t);let r=i.
reason==="overloaded",o=i.fate==="refused"||i.reason==="request_id_expired"||i.reason==="request_id_from_future"||r&&n.isInExcess;
r&&(this.stats.overloads++,t.leaving=void 0),t.excuse(i.retryAfterMs??0);let a=e+(i.retryAfterMs??0)+A(this.#e,t.backoffMs);
o||a>=t.cutoff?this.#E(t):this.#i.set(t,a)}#I(e,t,n,i){t.sendHeld(e);let{hasRoom:r,keepalive:o,node:a}=t;for(let d of t.
findExcess(e))this.#E(d);if(t.pingIfDue(e))return;let c=o.judge(e,n,i);if(c===_.Stalled){let d=r?t.awaited.filter(h=>h.mayHedgeStall):
[];for(let h of d)this.#M(e,h,"stallHedge")}else if(c!==void 0){if(this.#d=y("unreachable",`n${a} went silent`),c===_.Dead)
return this.#s.close(e,a,this.#d);this.stats.silences++,this.#b(e,t.awaited)}}#C(e,t){if(e&&(t.reason==="malformed"||t.reason===
"request_too_large")&&(t=y("unreachable",t.message)),this.#d=t,this.#_(this.#e.now(),e?[e]:[]),t.fate==="refused"&&this.#s.
bestStanding>S.Slow)for(let n of this.#a)this.#p(n).fail(t)}#_(e,t){if(t.length!==0){for(let n of t.flatMap(i=>i.held))n.
place="parked",this.#a.add(n);this.#b(e,t.flatMap(n=>n.awaited))}}#b(e,t){for(let n of t)this.#m(n);for(let n of t)this.#k(
e,n);this.#x(e)}#m(e){e.place==="parked"?this.#a.delete(e):e.place!=="resting"&&this.#s.stream(e.node)?.forget(e),e.place===
"sent"&&(e.leaving=e.node),e.place="resting"}#p(e){return this.#m(e),this.#i.clear(e),this.#o.delete(e.serial),e.kind!==
"watch"&&this.#n.release(),e}};var F=Array.from({length:256},(s,e)=>e.toString(16).padStart(2,"0")),Mi=10,Ae=new Uint8Array(256*Mi),et=Ae.length;function Ss(s){
et===Ae.length&&(crypto.getRandomValues(Ae),et=0);let e=()=>Ae[et++],t=()=>F[e()]+F[e()],n=Math.floor(s).toString(16).padStart(
12,"0"),i=F[112|e()&15]+F[e()],r=F[128|e()&63]+F[e()];return`${n.slice(0,8)}-${n.slice(8)}-${i}-${r}-${t()}${t()}${t()}`}var Ei=5e3,_i=2e5,ki=250,bi=500,Ms=10,Es=3,Re=class s{dispatcher;timeoutMs;#e;#t;#s;#i;#n=new AbortController;#r=new WeakMap;#o;#a;static async open(e,t,n){
let{addresses:i,signal:r,timeoutMs:o=Ei}=t,a=t.token.trim(),c={urls:ds(i),token:a,timeoutMs:o,signal:r,urlOf:n},d=await H(
e,c),h=t.site??d.node?.site??"";h&&!d.topology.zones.some(w=>w.sites.includes(h))&&(d=await H(e,{...c,site:h}));let u=await ls(
e,c,d,h),f=u.follow(d),g=new s(e,c,u,f,{...t,token:a,site:h}),m=e.now()+ki;for(;!g.dispatcher.isSettled&&e.now()<m;)await U(
e,1);return g}constructor(e,t,n,i,{token:r,site:o,maxCalls:a=_i,now:c=Date.now}){this.dispatcher=new ve(e,i,{token:r,site:o},
a),this.timeoutMs=t.timeoutMs,this.#e=e,this.#t={...t,signal:this.#n.signal},this.#s=n,this.#i=c,this.#o=i,this.#d()}get topology(){
return this.#o}newRequestId(){return Ss(this.#i())}setSite(e){let{identity:t}=this.dispatcher;if(e!==t.site){if(!this.#o.
zones.some(n=>n.sites.includes(e))){this.#a=e;let n=`this client has not heard of a site named "${e}": if it is new, try\
 again`;throw new l(y("no_such_site",n))}this.dispatcher.setIdentity({...t,site:e},this.#o)}}call(e,t,n,{signal:i,timeoutMs:r=this.
timeoutMs,onTrace:o,isPatient:a=e==="watch"}={},c){return new Promise((d,h)=>{if(!(r>0&&r<1/0))throw new RangeError("tim\
eoutMs is not a time");if(i?.aborted)throw new l(K(i));let u={kind:e,route:t,request:n,requestId:c,timeoutMs:r,isPatient:a,
onTrace:o,resolve:d,reject:h};i?this.#h(u,i):this.dispatcher.start(u)})}pause(e,t){return U(this.#e,A(this.#e,e),t)}close(){
this.#n.abort(),this.dispatcher.close()}#h(e,t){let n=this.#r.get(t)??this.#c(t),i=()=>this.dispatcher.abandon(r,K(t));n.
add(i);let r=this.dispatcher.start({...e,resolve(o){n.delete(i),e.resolve(o)},reject(o){n.delete(i),e.reject(o)}})}#c(e){
let t=new Set;return e.addEventListener("abort",()=>t.forEach(n=>n()),{once:!0}),this.#r.set(e,t),t}async#d(){let{signal:e}=this.#n,
t=new Set;for(let n=0;!e.aborted;){await U(this.#e,bi,e);let{newestCatalog:i,nearestNode:r,identity:o}=this.dispatcher;n=
r===void 0?n+1:0,n%Es===Es-1&&this.dispatcher.redialAvoided();let c=n%Ms===Ms-1,d=this.#a;if(this.#a=void 0,i.version<=this.#o.
catalogVersion&&!c&&!d)continue;let h=[i.node,r??-1].map(m=>this.#o.nodes.get(m)),u=new Set([...this.#o.nodes.values()].
map(m=>m.url));u.forEach(m=>t.add(m)),this.#s.seeds.forEach(m=>t.delete(m));let f=this.#t.urls.filter(m=>u.has(m)||!t.has(
m)),g=[...h.flatMap(m=>m?.url??[]),...f.length?f:u];try{let m={...this.#t,urls:g,token:o.token,site:d},w=await H(this.#e,
m),p=w.topology.catalogVersion-this.#o.catalogVersion,k=w.url!==this.#s.url&&this.#s.seeds.includes(w.url);if(e.aborted||
p<=0&&!k)continue;let L=p>0?w:{...w,topology:this.#o},ot=this.#s.follow(L);this.dispatcher.setTopology(ot),this.#o=ot}catch(m){
if(!(m instanceof l))throw m}}}};var vi={...cs,hearsBytes:!1,async get(s,e,t){return(await fetch(s,{headers:e,signal:t,cache:"no-store"})).text()},open(s,e,{
onOpen:t,onMessage:n,onClose:i}){let r=new WebSocket(s,e),o=". Is the node up, and this page's origin in its --allow-ori\
gin?";return r.binaryType="arraybuffer",r.onopen=()=>{o="",t()},r.onmessage=({data:a})=>n(new Uint8Array(a)),r.onclose=({
code:a})=>i(`the socket closed with code ${a}${o}`),r}};async function _s(s){let e=(t,n)=>n??`https://${t}`;return new pe(
await Re.open(vi,s,e))}var b=s=>document.getElementById(s),Ai=s=>new Promise(e=>setTimeout(e,s)),ks=(s,e)=>Math.hypot(s.x-e.x,(s.y-e.y)/2),st=s=>JSON.
parse(s.text),nt=s=>{b("trouble").textContent=s.message};addEventListener("unhandledrejection",({reason:s})=>nt(s));addEventListener(
"error",({error:s})=>nt(s));async function bs(s){let e={authorization:`Bearer ${location.hash.split("=")[1]}`},t=await(await fetch(
s,{method:"POST",headers:e})).json();if(t.error)throw new Error(t.error.message);return t}var{name:J,token:Ri,addresses:Ti}=await bs(
"/game/join"),Le=await _s({addresses:Ti,token:Ri,site:"paris"}),vs=Le.partition("local","game/world"),As=s=>Le.partition(
"local",`game/player/${s}`),it=As(J),Rs=[...document.querySelectorAll("section")],v={x:5,y:20+Math.random()*60},Te={...v},
tt=new Map,Ce=[],Ie,Ts=(s,e)=>it.put(`input/${s}`,e);function Ii(){let s=Math.min(1,.9/ks(v,Te));v.x+=(Te.x-v.x)*s,v.y+=
(Te.y-v.y)*s,rt(J,"player me",v).textContent=J,Le.setSite(Rs[Math.min(2,Math.floor(v.x/100*3))].dataset.site)}async function Ci(){
let s=performance.now();({leader:Ie}=await it.put("input/position",JSON.stringify(v),{ttlMs:1e4}));let e=Le.topology.nodes.
get(Ie??-1);b("latency").textContent=`${(performance.now()-s).toFixed(0)} ms`,b("leader").textContent=`n${Ie} in ${e?.site}`,
b("trouble").textContent="";for(let t of Rs)t.classList.toggle("leads",e?.zone.endsWith(t.dataset.site)===!0);for(let t of tt.
values())ks(v,st(t))<2&&await Ts(t.key,J)}async function Li(){for await(let{items:s}of vs.mirror({prefix:"lantern/"})){for(let e of tt.
keys())s.has(e)||Is(e);for(let[e,t]of s)rt(e,"lantern",st(t));tt=s}}async function qi(){for await(let{items:s}of it.mirror(
{prefix:"lantern/"}))Ce=[...s.keys()],b("lanterns").textContent=String(Ce.length)}async function Pi(){let s=new Set([J]);
for await(let{items:e}of vs.mirror({prefix:"player/"}))for(let t of e.keys()){let n=t.slice(7);s.has(n)||(s.add(n),Ni(n).
finally(()=>s.delete(n)))}}async function Ni(s){for await(let{items:e}of As(s).mirror({prefix:"input/position"})){let t=e.
get("input/position");if(!t)return Is(s);let n=rt(s,"player",st(t));n.textContent=s,n.onclick=i=>{i.stopPropagation(),Ce[0]&&
Ts(Ce[0],s)}}}function rt(s,e,{x:t,y:n}){let i=b(s)??b("map").appendChild(document.createElement("div"));return Object.assign(
i.style,{left:`${t}%`,top:`${n}%`}),Object.assign(i,{id:s,className:e})}function Is(s){document.getElementById(s)?.remove()}
b("map").onclick=({clientX:s,clientY:e})=>{let{left:t,top:n,width:i,height:r}=b("map").getBoundingClientRect();Te={x:(s-
t)/i*100,y:(e-n)/r*100}};b("kill").onclick=()=>bs(`/demo/kill/node/${Ie}`);b("again").setAttribute("href",location.href);
setInterval(Ii,30);for(let s of[Li,qi,Pi])s();for(;;)await Promise.all([Ci().catch(nt),Ai(100)]);
