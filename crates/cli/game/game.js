// Generated from sdk/typescript by `npm run bundle`.
var nt=new TextEncoder,Ss=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),rt=56320,it=/([\udc80-\udcff])/u;function E(s){
if(typeof s=="string")return s;try{return Ss.decode(s)}catch{return Array.from(s,t=>String.fromCharCode(t<128?t:rt+t)).join(
"")}}function ot(s){if(typeof s!="string")return s;if(!it.test(s))return nt.encode(s);let e=s.split(it);return Uint8Array.
from(e.flatMap((t,n)=>n%2?t.charCodeAt(0)-rt:[...nt.encode(t)]))}var B=new Uint8Array;var R={equal:0,not_equal:1,less:2,less_or_equal:3,greater:4,greater_or_equal:5},ct={unknown:0,retry:1,refused:2},W={put:0,
deleted:1,partition_deleted:2},L={unspecified:0,overloaded:1,not_serving:2,unavailable:3,timed_out:4,too_many_watches:5,
unreachable:6,too_many_connections:7,not_placed:8,bad_token:10,token_expired:11,token_revoked:12,forbidden:13,no_such_keyspace:20,
no_such_partition:21,no_such_site:22,no_such_route:23,keyspace_exists:24,cannot_place:25,overtaken:26,pinned:27,catalog_full:28,
unsafe_change:29,malformed:30,bad_name:31,empty_key:32,key_too_large:33,value_too_large:34,too_many_steps:35,transaction_too_large:36,
request_too_large:37,partition_full:38,not_an_integer:39,overflow:40,results_full:41,bad_request_id:50,request_id_reused:51,
request_id_from_future:52,request_id_expired:53,changes_gone:54,finished:55};var ht=1;function ut(s,e){return s.text(1,e.token),s.text(2,e.site),s.bool(3,e.inParts),s}function Re(s,e){for(let t of e.
calls??[])s.message(1,()=>K(s,t));return s.bool(2,e.ping),s.uint(3,e.demand),s}function dt(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s.bytes(3,e.key),s.bytes(4,e.value),s.uint64(5,e.version),s}function K(s,e){return s.uint(1,e.tag),
s.uint32(2,e.timeoutMs),"get"in e&&s.message(3,()=>Es(s,e.get)),"put"in e&&s.message(4,()=>_s(s,e.put)),"delete"in e&&s.
message(5,()=>ks(s,e.delete)),"scan"in e&&s.message(6,()=>bs(s,e.scan)),"transact"in e&&s.message(7,()=>ft(s,e.transact)),
"outcome"in e&&s.message(8,()=>vs(s,e.outcome)),"watch"in e&&s.message(9,()=>As(s,e.watch)),"createPartition"in e&&s.message(
10,()=>Rs(s,e.createPartition)),"deletePartition"in e&&s.message(11,()=>Ts(s,e.deletePartition)),"expirePartition"in e&&
s.message(12,()=>Is(s,e.expirePartition)),"locate"in e&&s.message(13,()=>Ls(s,e.locate)),"move"in e&&s.message(14,()=>Cs(
s,e.move)),"pin"in e&&s.message(15,()=>qs(s,e.pin)),"count"in e&&s.message(20,()=>Ps(s,e.count)),"issuePartition"in e&&s.
message(17,()=>Ns(s,e.issuePartition)),"trade"in e&&s.message(21,()=>Os(s,e.trade)),s.bool(16,e.trace),s}function Es(s,e){
return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.key),s}function _s(s,e){return s.text(1,e.keyspace),s.bytes(
2,e.partition),s.bytes(3,e.requestId),s.bytes(4,e.key),s.bytes(5,e.value),s.uint(6,e.ttlMs),s}function ks(s,e){return s.
text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s.bytes(4,e.key),s}function bs(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s.bytes(3,e.start),s.optionalBytes(4,e.end),s.bytes(5,e.prefix),s.uint32(6,e.limit),s.bool(7,e.reverse),
s}function ft(s,e){s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId);for(let t of e.conditions??[])s.message(
4,()=>$s(s,t));for(let t of e.actions??[])s.message(5,()=>lt(s,t));return s}function vs(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s.bytes(3,e.requestId),s}function As(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(
3,e.prefix),s.uint64(4,e.after),s}function Rs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.text(3,e.site),s}
function Ts(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s}function Is(s,e){return s.text(
1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.requestId),s.uint(4,e.ttlMs),s}function Ls(s,e){return s.text(1,e.keyspace),
s.bytes(2,e.partition),s}function Cs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.text(3,e.site),s.uint(4,e.
moveId),s}function qs(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),"site"in e&&s.text(3,e.site),s.uint(4,e.moveId),
s}function Ps(s,e){return s.text(1,e.keyspace),s.bytes(2,e.partition),s.bytes(3,e.start),s.optionalBytes(4,e.end),s.bytes(
5,e.prefix),s}function Ns(s,e){s.text(1,e.keyspace),s.bytes(2,e.prefix),s.bytes(3,e.requestId),s.text(4,e.zone),s.uint(5,
e.lifetimeMs);for(let t of e.actions??[])s.message(6,()=>lt(s,t));return s}function Os(s,e){s.bytes(1,e.requestId);for(let t of e.
parts??[])s.message(2,()=>ft(s,t));return s}function $s(s,e){return s.bytes(1,e.key),s.uint(2,e.compare),"exists"in e&&s.
bool(3,e.exists),"version"in e&&s.uint64(4,e.version),"value"in e&&s.bytes(5,e.value),"integer"in e&&s.sint64(6,e.integer),
s}function lt(s,e){return"put"in e&&s.message(1,()=>Bs(s,e.put)),"delete"in e&&s.message(2,()=>Ds(s,e.delete)),"add"in e&&
s.message(3,()=>Us(s,e.add)),"get"in e&&s.message(4,()=>Hs(s,e.get)),"max"in e&&s.message(5,()=>zs(s,e.max)),"deleteRang\
e"in e&&s.message(6,()=>Fs(s,e.deleteRange)),s}function Bs(s,e){return s.bytes(1,e.key),s.bytes(2,e.value),s.uint(3,e.ttlMs),
s}function Ds(s,e){return s.bytes(1,e.key),s}function Us(s,e){return s.bytes(1,e.key),s.sint64(2,e.delta),s}function Hs(s,e){
return s.bytes(1,e.key),s}function zs(s,e){return s.bytes(1,e.key),s.sint64(2,e.value),s}function Fs(s,e){return s.bytes(
1,e.start),s.optionalBytes(2,e.end),s.bytes(3,e.prefix),s.uint32(4,e.limit),s}function pt(s){let e={replies:[],catalogVersion:0,
avoid:!1,pong:!1,callLimit:0,maxWaitMs:0,slow:!1,receiving:!1,minTimeMs:0,destinationLimit:0,part:B,lastPart:B,error:void 0};
for(let t;t=s.next();)t===1?e.replies.push(s.message(Gs)):t===2?e.catalogVersion=s.uint():t===3?e.avoid=s.bool():t===4?e.
pong=s.bool():t===5?e.callLimit=s.uint():t===6?e.maxWaitMs=s.uint():t===7?e.slow=s.bool():t===8?e.receiving=s.bool():t===
9?e.minTimeMs=s.uint():t===10?e.destinationLimit=s.uint():t===13?e.part=s.bytes():t===14?e.lastPart=s.bytes():t===15&&(e.
error=s.message(Te));return e}function gt(s){let e={keyspace:"",partition:"",key:"",value:B,version:0n};for(let t;t=s.next();)
t===1?e.keyspace=s.text():t===2?e.partition=s.text():t===3?e.key=s.text():t===4?e.value=s.bytes():t===5&&(e.version=s.uint64());
return e}function Gs(s){let e={tag:0,error:void 0,get:void 0,write:void 0,scan:void 0,outcome:void 0,watch:void 0,location:void 0,
count:void 0,issued:void 0,trace:[],successor:void 0};for(let t;t=s.next();)t===1?e.tag=s.uint():t===2?e.error=s.message(
Te):t===3?e.get=s.message(js):t===4?e.write=s.message(Ie):t===5?e.scan=s.message(Ys):t===6?e.outcome=s.message(Ws):t===7?
e.watch=s.message(Ks):t===8?e.location=s.message(Vs):t===12?e.count=s.message(Xs):t===9?e.issued=s.message(Zs):t===15?e.
trace.push(s.message(Js)):t===14&&(e.successor=s.uint());return e}function Te(s){let e={reason:0,fate:0,message:"",leader:void 0,
requestId:"",retryAfterMs:0};for(let t;t=s.next();)t===1?e.reason=s.uint():t===2?e.fate=s.uint():t===3?e.message=s.text():
t===4?e.leader=s.uint():t===5?e.requestId=s.text():t===6&&(e.retryAfterMs=s.uint());return e}function js(s){let e={version:0n,
leader:void 0,item:void 0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3&&(e.item=s.message(
Le));return e}function Ie(s){let e={version:0n,leader:void 0,applied:!1,failedCondition:void 0,results:[]};for(let t;t=s.
next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===5?e.applied=s.bool():t===3?e.failedCondition=s.uint():t===
4&&e.results.push(s.message(Qs));return e}function Ys(s){let e={version:0n,leader:void 0,items:[],next:void 0};for(let t;t=
s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3?e.items.push(s.message(Le)):t===4&&(e.next=s.text());
return e}function Ws(s){let e={version:0n,leader:void 0,written:void 0,rejected:void 0};for(let t;t=s.next();)t===1?e.version=
s.uint64():t===2?e.leader=s.uint():t===3?e.written=s.message(Ie):t===4&&(e.rejected=s.message(Te));return e}function Ks(s){
let e={through:0n,leader:void 0,changes:[]};for(let t;t=s.next();)t===1?e.through=s.uint64():t===2?e.leader=s.uint():t===
3&&e.changes.push(s.message(en));return e}function Vs(s){let e={version:0n,leader:0,site:"",zone:"",bytes:0,ballot:void 0,
liveIntents:[],electionZones:[],whole:!1,pinned:void 0,moves:[],resultBytes:0};for(let t;t=s.next();)t===1?e.version=s.uint64():
t===2?e.leader=s.uint():t===3?e.site=s.text():t===4?e.zone=s.text():t===5?e.bytes=s.uint():t===6?e.ballot=s.message(mt):
t===7?e.liveIntents.push(s.message(tn)):t===8?e.electionZones.push(s.text()):t===9?e.whole=s.bool():t===10?e.pinned=s.text():
t===11?e.moves.push(s.message(sn)):t===12&&(e.resultBytes=s.uint());return e}function Xs(s){let e={version:0n,leader:void 0,
count:0};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2?e.leader=s.uint():t===3&&(e.count=s.uint());return e}function Zs(s){
let e={partition:"",endsAtMs:0,write:void 0};for(let t;t=s.next();)t===1?e.partition=s.text():t===2?e.endsAtMs=s.uint():
t===3&&(e.write=s.message(Ie));return e}function Js(s){let e={stage:0,micros:0};for(let t;t=s.next();)t===1?e.stage=s.uint():
t===2&&(e.micros=s.uint());return e}function Le(s){let e={key:"",value:B,version:0n,expiresAtMs:void 0};for(let t;t=s.next();)
t===1?e.key=s.text():t===2?e.value=s.bytes():t===3?e.version=s.uint64():t===4&&(e.expiresAtMs=s.uint());return e}function Qs(s){
let e={existed:void 0,sum:void 0,got:void 0,max:void 0,deletedRange:void 0};for(let t;t=s.next();)t===1?e.existed=s.bool():
t===2?e.sum=s.sint64():t===3?e.got=s.message(nn):t===4?e.max=s.message(rn):t===5&&(e.deletedRange=s.message(on));return e}
function en(s){let e={version:0n,edits:[]};for(let t;t=s.next();)t===1?e.version=s.uint64():t===2&&e.edits.push(s.message(
an));return e}function mt(s){let e={generation:0,round:0,candidate:0,hop:0};for(let t;t=s.next();)t===1?e.generation=s.uint():
t===2?e.round=s.uint():t===3?e.candidate=s.uint():t===4&&(e.hop=s.uint());return e}function tn(s){let e={ballot:void 0,dataGroups:[],
witnessGroups:[]};for(let t;t=s.next();)t===1?e.ballot=s.message(mt):t===2?e.dataGroups.push(s.message(at)):t===3&&e.witnessGroups.
push(s.message(at));return e}function sn(s){let e={unixMs:0,from:0,to:0,cause:0};for(let t;t=s.next();)t===1?e.unixMs=s.
uint():t===2?e.from=s.uint():t===3?e.to=s.uint():t===4&&(e.cause=s.uint());return e}function nn(s){let e={item:void 0};for(let t;t=
s.next();)t===1&&(e.item=s.message(Le));return e}function rn(s){let e={value:0n,raised:!1};for(let t;t=s.next();)t===1?e.
value=s.sint64():t===2&&(e.raised=s.bool());return e}function on(s){let e={count:0,more:!1};for(let t;t=s.next();)t===1?
e.count=s.uint():t===2&&(e.more=s.bool());return e}function an(s){let e={kind:0,key:"",value:B,expired:!1,expiresAtMs:void 0};
for(let t;t=s.next();)t===1?e.kind=s.uint():t===2?e.key=s.text():t===3?e.value=s.bytes():t===4?e.expired=s.bool():t===5&&
(e.expiresAtMs=s.uint());return e}function at(s){let e={nodes:[]};for(let t;t=s.next();)t===1&&s.packed(()=>e.nodes.push(
s.uint()));return e}var p=class extends Error{name="EdgewardError";reason;fate;requestId;birthZone;retryAfterMs;constructor({reason:e,fate:t,
message:n,requestId:i,birthZone:r,retryAfterMs:o,cause:a}){super(n,a===void 0?void 0:{cause:a}),this.reason=e,this.fate=
t,this.requestId=i,this.birthZone=r,this.retryAfterMs=o}},g=(s,e)=>({reason:s,fate:"retry",message:e}),M=(s,e)=>({reason:s,
fate:"refused",message:e}),D=s=>({...g("aborted","the call was aborted"),cause:s.reason});function U(s,e,t){if(!(s instanceof
p))throw s;let{reason:n,fate:i,retryAfterMs:r,cause:o}=s,{message:a,requestId:c}=s;if(i!=="unknown"){if(!e||cn(n))throw s;
a+="; an earlier call with this request ID may have applied",c=e}let d={reason:n,message:a,requestId:c,birthZone:t,retryAfterMs:r,
cause:o};throw new p({...d,fate:"unknown"})}function cn(s){let e=L[s];return e>=L.unsafe_change&&e<=L.request_id_reused}
var V=(s,e)=>s instanceof p&&s.reason===e;var X=class{key;value;version;expiresAt;constructor(e,t,n,i){this.key=e,this.value=t,this.version=n,this.expiresAt=i}get text(){
return E(this.value)}get integer(){let{text:e}=this;if(!/^[-+]?\d+$/.test(e))throw new SyntaxError(`${this.key} does not\
 hold an integer`);return BigInt(e)}},Z=["unknown","retry","link","admission","turn","lookup","creation","redirect","for\
ward","handoff","election","sync","replication","reply"];var J=class{#e;#t=new Map;#s;#i={};constructor(e){this.#e=e}onSent(e,t){this.#t.set(t,e)}onReply(e,t,n,i){let r=this.#t.
get(t);if(r===void 0)return;let o=this.#s&&this.#s.at<=r?this.#s:void 0;o||(this.#i={}),this.#s={node:n,at:e},this.#n("r\
etry",r-(o?.at??this.#e));let a=Object.values(i??{}).reduce((c,d)=>c+d,0);this.#n(i?"link":"unknown",e-r-a);for(let c of Z)
this.#n(c,i?.[c]??0)}get trace(){return this.#s&&{node:this.#s.node,stages:this.#i}}#n(e,t){t>0&&(this.#i[e]=(this.#i[e]??
0)+t)}};var hn=1e3,un=2e3,dn=500,fn=4096,ln=4,pn=250,Ce=256;function C(s,e){let t=`${s}/${e}`,n=2166136261;for(let i=0;i<t.length;i++)
n=Math.imul(n^t.charCodeAt(i),16777619);return{keyspace:s,name:t,hash:n>>>2}}var qe=s=>g("overloaded",`n${s} had no room\
 for the call in time`),yt=s=>Math.floor(s/Ce),Q=class{serial;kind;route;place="resting";node=-1;waitingSince;leaving;destination="";#e;#t;wasRetried=!1;#s;#i=0;#n=0;#r;constructor(e,t,n){
this.serial=t,this.kind=n.kind,this.route=n.route,this.#s=e+n.timeoutMs,this.waitingSince=e,this.#e=n,this.#t=n.onTrace&&
this.kind!=="watch"?new J(e):void 0}get deadline(){return this.#s}get cutoff(){return this.#s-Math.min(dn,this.#e.timeoutMs/
10)}get mayHedgeStall(){return this.#i<=1&&this.#e.request.length<fn}get hasError(){return this.#r!==void 0}get retryNeed(){
if(this.kind!=="watch")return this.#i<=1?"firstRetry":"laterRetry"}get backoffMs(){return Math.min(ln*2**this.#i,pn)}renew(e){
return!this.#e.isPatient||e<this.cutoff?!1:(this.#s=e+this.#e.timeoutMs,!0)}excuse(e){this.#e.isPatient&&(this.#s+=e)}hasTimeLeft(e,t){
return this.#i>0?!0:this.#s-e>=Math.min(t,this.#e.timeoutMs*3/4)}mayHedge(e){return(this.kind==="read"||this.kind==="wri\
te")&&e<this.cutoff}overdueAt(e){let t=e+hn*2**(this.#i-1);return this.mayHedge(t)?t:this.deadline}beginAttempt(e,t,n){let{
request:i,timeoutMs:r}=this.#e;e-this.waitingSince>r/2&&(this.#r??=qe(t)),this.place="sent",this.node=t,this.#i++,this.#n++,
this.#t?.onSent(e,this.#o);let o=this.deadline-e,a=Math.min(un,o/3)+2*n,c=Math.floor(Math.max(o-a,o/4,1));return{tag:this.#o,
timeoutMs:c,request:i,isTraced:this.#t!==void 0}}onReply(e,t,{tag:n,stages:i}){return this.#t?.onReply(e,n,t,i),this.place===
"sent"&&n===this.#o}onError(e){e.fate!=="unknown"&&this.#n--,this.#r=e}succeed(e){this.#a(),this.#e.resolve(e)}fail(e){this.
abandon(this.#r??e)}abandon(e){if(this.#n>0&&(this.kind==="write"||this.kind==="placement")){let t=e.fate==="unknown"?"":
"; an attempt may yet apply",{requestId:n}=this.#e;e={...e,fate:"unknown",message:e.message+t,requestId:n}}else e.fate===
"unknown"&&e.reason!=="request_id_expired"&&(e={...e,fate:"retry"});this.#a(),this.#e.reject(new p(e))}get#o(){return this.
serial*Ce+this.#i%Ce}#a(){this.place="ended";let e=this.#t?.trace;e&&queueMicrotask(()=>this.#e.onTrace?.(e))}};var Pe=s=>({test:"exists",key:s,exists:!0}),Ne=s=>({test:"exists",key:s,exists:!1});function xt(s,e,t){return{test:"vers\
ion",key:s,is:e,operand:t}}function ee(s,e,t){return{kind:"put",key:s,value:e,ttlMs:t?.ttlMs}}var Oe=s=>({kind:"remove",key:s}),Mt=(s,e)=>({kind:"a\
dd",key:s,delta:e});var te=0,gn=1,H=2,mn=5,wn=10,St=4096,yn=1<<18,xn=/[\ud800-\udfff]/u,T=class{#e=new Uint8Array(St);#t=0;get length(){return this.#t}uint(e,t){
if(t===void 0)return this;if(!Number.isSafeInteger(t)||t<0)throw new RangeError(`${t} is not a whole number of zero or m\
ore`);return this.#i(e,te),this.#n(t),this}uint32(e,t){return t===void 0?this:this.uint(e,Math.min(t,4294967295))}bool(e,t){
return t===void 0?this:this.uint(e,t?1:0)}uint64(e,t){if(t===void 0)return this;if(BigInt.asUintN(64,t)!==t)throw new RangeError(
`${t} is not a version`);for(this.#i(e,te);t>0x7fn;t>>=7n)this.#e[this.#t++]=Number(t&0x7fn)|128;return this.#e[this.#t++]=
Number(t),this}sint64(e,t){if(typeof t=="number"&&!Number.isSafeInteger(t))throw new RangeError(`${t} is not a safe inte\
ger: use a bigint`);let n=BigInt(t);if(BigInt.asIntN(64,n)!==n)throw new RangeError(`${n} is beyond 64 bits`);return this.
uint64(e,n<<1n^n>>63n)}text(e,t){if(typeof t!="string")throw new TypeError(`expected a string, and got ${typeof t}`);if(!xn.
test(t))return this.bytes(e,t);throw new p(M("malformed",`${JSON.stringify(t)} is not valid Unicode`))}optionalBytes(e,t){
return t===void 0?this:this.bytes(e,t)}bytes(e,t){if(typeof t=="string"&&this.#s(e,t))return this;let n=ot(t);if(!ArrayBuffer.
isView(n)||n.BYTES_PER_ELEMENT!==1)throw new TypeError(`expected a string or a Uint8Array, and got ${typeof t}`);return this.#i(
e,H),this.#n(n.length),this.raw(n)}raw(e){return this.#r(e.length),this.#e.set(e,this.#t),this.#t+=e.length,this}message(e,t){
this.#i(e,H);let n=++this.#t;t(this);let i=this.#t-n,r=0;for(let o=i>>>7;o>0;o>>>=7)r++;return r>0&&(this.#r(r),this.#e.
copyWithin(n+r,n,n+i)),this.#t=n-1,this.#n(i),this.#t+=i,this}take(){let e=this.#e.slice(0,this.#t);return this.clear(),
e}clear(){this.#t=0,this.#e.length>yn&&(this.#e=new Uint8Array(St))}#s(e,t){if(t.length>127)return!1;let n=this.#t;this.#i(
e,H),this.#n(t.length),this.#r(t.length);for(let i=0;i<t.length;i++){let r=t.charCodeAt(i);if(r>127)return this.#t=n,!1;
this.#e[this.#t++]=r}return!0}#i(e,t){this.#r(2*wn),this.#n(e<<3|t)}#n(e){for(;e>127;e=Math.floor(e/128))this.#e[this.#t++]=
e%128|128;this.#e[this.#t++]=e}#r(e){if(this.#t+e<=this.#e.length)return;let t=new Uint8Array(Math.max(2*this.#e.length,
this.#t+e));t.set(this.#e),this.#e=t}},$e=new T;function z(s){return $e.clear(),s($e),$e.take()}var q=class{#e;#t=0;#s;#i=-1;#n=te;constructor(e){
this.#e=new Uint8Array(e.buffer,e.byteOffset,e.length),this.#s=e.length}next(){if(this.#t===this.#i&&this.#r(),this.#t===
this.#s)return 0;let e=this.uint();if(e<8||e>4294967295)throw new RangeError("a field has no valid number");return this.#n=
e&7,this.#i=this.#t,e>>>3}uint(){for(let e=0,t=1;t<2**64;t*=128){let n=this.#e[this.#o(1)];if(e+=(n&127)*t,n<128)return e}
throw new RangeError("an integer is too long")}bool(){return this.uint()!==0}uint64(){let e=this.#t,t=this.uint();return Number.
isSafeInteger(t)?BigInt(t):this.#e.subarray(e,this.#t).reduceRight((i,r)=>i<<7n|BigInt(r&127),0n)}sint64(){let e=this.uint64();
return e>>1n^-(e&1n)}bytes(){return this.#e.slice(this.#o(this.uint()),this.#t)}text(){return E(this.#e.subarray(this.#o(
this.uint()),this.#t))}message(e){let t=this.#s,n=this.#o(this.uint()),i=this.#t;this.#t=n,this.#s=i;let r=e(this);return this.#t=
i,this.#s=t,r}packed(e){if(this.#n!==H)return e();this.message(()=>{for(;this.#t<this.#s;)e()})}#r(){if(this.#n===te)this.
uint();else if(this.#n===H)this.#o(this.uint());else if(this.#n===gn)this.#o(8);else if(this.#n===mn)this.#o(4);else throw new RangeError(
"a field has an unknown type")}#o(e){if(e>this.#s-this.#t)throw new RangeError("the message is cut short");return this.#t+=
e,this.#t-e}};function Be({keyspace:s,name:e,key:t,value:n,version:i}){return z(r=>dt(r,{keyspace:s,partition:e,key:t,value:n??"",version:i}))}
function Et(s){let{partition:e,...t}=gt(new q(s));return{...t,name:e}}var re="~transfer/out/",F="~transfer/in/",Mn={missing:"the item is not in the source, or changed while the transfer bega\
n",occupied:"the destination's key is in use",not_begun:"the transfer did not begin",blocked:"the destination's key came\
 into use: free it, or finish the transfer with another",destination_finished:"the destination has finished, so the item\
 may never have arrived",interrupted:"the transfer was interrupted, so finish the source's unfinished transfers"},k=class extends Error{name="\
TransferError";reason;constructor(e,t){super(Mn[e]+(t?`: ${t.message}`:""),t&&{cause:t}),this.reason=e}},se=class{id;source;destination;key;value;constructor(e,t,n,i,r){
this.id=e,this.source=t,this.destination=n,this.key=i,this.value=r}async finish({as:e=this.key,...t}={}){let n=oe(t),i=F+
this.id,r=[Pe(i),Ne(e)],o=this.destination.transact([Oe(i),ee(e,this.value)],{...n,when:r}),a=await ne(o).catch(ie("inte\
rrupted"));if(a?.applied===!1&&a.failedCondition===1)throw new k("blocked");if(await ne(this.source.delete(re+this.id,n)).
catch(ie("interrupted")),!a)throw new k("destination_finished")}};async function _t(s,e,t,n){let i=await s.get(e,n).catch(
ie("not_begun"));if(!i)throw new k("missing");await(await De(s,i,t,n)).finish(n)}async function De(s,e,t,n){let[i,r,o]=[
s.newRequestId(),E(n.as??e.key),oe(n)],a=Uint8Array.from(e.value),c=Be({...s,key:e.key,version:e.version});if(!(await t.
transact([ee(F+i,c)],{...o,when:[Ne(r)]}).catch(ie("not_begun"))).applied)throw new k("occupied");let u=Be({...t,key:r,value:a}),
f=[Pe(e.key),xt(e.key,"==",e.version)],l=new k("missing");try{if((await s.transact([Oe(e.key),ee(re+i,u)],{...o,when:f})).
applied)return new se(i,s,t,r,a)}catch(h){if(!(h instanceof p))throw h;if(h.fate==="unknown")throw new k("interrupted",h);
l=new k("not_begun",h)}throw await t.delete(F+i,o).catch(()=>{}),l}async function kt(s,e){let t=[];for await(let{id:n,record:i}of vt(
s,re,e))t.push(new se(n,s,s.sibling(i),i.key,i.value));return t}async function bt(s,e){let t=oe(e),n=0;for await(let{id:i,
record:r}of vt(s,F,t)){let o=s.sibling(r);if((await ne(o.get(r.key,t)))?.version===r.version)continue;let c=o.get(re+i,t).
then(d=>!d);await ne(c)&&(await s.delete(F+i,t),n++)}return n}async function*vt(s,e,t){for await(let{key:n,value:i}of s.
scan({...oe(t),prefix:e})){let r;try{r=Et(i)}catch{throw new p(M("malformed",`${n} in ${s} is not a transfer's record`))}
yield{id:n.slice(e.length),record:r}}}var oe=({signal:s,timeoutMs:e,onTrace:t})=>({signal:s,timeoutMs:e,onTrace:t});function ne(s){
return s.catch(e=>V(e,"finished")?void 0:Promise.reject(e))}function ie(s){return e=>{throw e instanceof p?new k(s,e):e}}var En=8e3,_n=200,kn=1e3,bn=3;async function*Ue(s,e){let{prefix:t,signal:n}=e,{after:i}=e,r=()=>s.step(t,i,{signal:n,timeoutMs:En});
for(;;){let{through:o,changes:a}=await Tt(s,n,r);(i===void 0||o>i)&&(i=o),yield{through:i,changes:a}}}async function He(s,e,t=n=>n()){
let{prefix:n,signal:i}=e,r=new Map,o=d=>t(()=>s.step(n,d,{signal:i})),a,c;do{await o();let d=await t(()=>s.page({prefix:n,
start:c},kn,i));for(let u of d.items)r.set(u.key,u);for(a??=d.version;a<d.version;){let{through:u,changes:f}=await o(a);
Rt(r,f),u>a&&(a=u)}c=d.next}while(c!==void 0);return{version:a,items:r}}async function*At(s,e){let{signal:t}=e;for(let n=1;;n++)
try{let i=await He(s,e,r=>Tt(s,t,r));n=0,yield i;for await(let{through:r,changes:o}of Ue(s,{...e,after:i.version}))o.length!==
0&&(i={version:r,items:Rt(new Map(i.items),o)},yield i)}catch(i){if(!V(i,"changes_gone")||n===bn)throw i}}function Rt(s,e){
for(let t of e.flatMap(n=>n.edits))t.kind==="put"?s.set(t.key,t.item):t.kind==="deleted"?s.delete(t.key):s.clear();return s}
async function Tt(s,e,t){for(;;){try{return await t()}catch(n){if(!(n instanceof p&&n.fate!=="refused")||n.reason==="abo\
rted")throw n}await s.pause(_n,e)}}var An=(8<<20)-128,Rn=65472,Tn={"==":R.equal,"!=":R.not_equal,"<":R.less,"<=":R.less_or_equal,">":R.greater,">=":R.greater_or_equal};
function m(s){let e=z(t=>K(t,s));if(e.length>An)throw new p(M("request_too_large",`${e.length} bytes are too many`));return e}
var It=({keyspace:s,name:e},t)=>m({get:{keyspace:s,partition:e,key:t}}),ze=({keyspace:s,name:e},t,n,i)=>m({scan:{keyspace:s,
partition:e,limit:n,reverse:i,...Ge(t)}}),Lt=({keyspace:s,name:e},t)=>m({count:{keyspace:s,partition:e,...Ge(t)}}),Ct=({
keyspace:s,name:e},t)=>m({outcome:{keyspace:s,partition:e,requestId:t}}),qt=({keyspace:s,name:e},t="",n)=>m({watch:{keyspace:s,
partition:e,prefix:t,after:n}}),Pt=({keyspace:s,name:e},t,n,i,r)=>m({put:{keyspace:s,partition:e,requestId:t,key:n,value:i,
ttlMs:ae(r)}}),Nt=({keyspace:s,name:e},t,n)=>m({delete:{keyspace:s,partition:e,requestId:t,key:n}});function Ot({keyspace:s,
name:e},t,n,i){Ye(n.length+i.length);let[r,o]=[n.map(Xt),i.map(je)];return m({transact:{keyspace:s,partition:e,requestId:t,
conditions:r,actions:o}})}function $t(s,e){let t=e.map(n=>({keyspace:n.in.keyspace,partition:n.in.name,requestId:"",conditions:(n.
when??[]).map(Xt),actions:(n.do??[]).map(je)}));return Ye(t.reduce((n,i)=>n+1+i.conditions.length+i.actions.length,0)),m(
{trade:{requestId:s,parts:t}})}function Bt({keyspace:s,name:e},t,n,i,r){Ye(r.length);let[o,a]=[ae(i),r.map(je)];return m(
{issuePartition:{keyspace:s,prefix:e,requestId:t,zone:n,lifetimeMs:o,actions:a}})}var Dt=({keyspace:s,name:e},t)=>m({deletePartition:{
keyspace:s,partition:e,requestId:t}}),Ut=({keyspace:s,name:e},t,n)=>m({expirePartition:{keyspace:s,partition:e,requestId:t,
ttlMs:ae(n)}}),Ht=({keyspace:s,name:e},t)=>m({createPartition:{keyspace:s,partition:e,site:t}}),zt=({keyspace:s,name:e})=>m(
{locate:{keyspace:s,partition:e}}),Fe=()=>1+Math.floor(Math.random()*2**52),Ft=({keyspace:s,name:e},t)=>m({move:{keyspace:s,
partition:e,site:t,moveId:Fe()}}),Gt=({keyspace:s,name:e},t)=>m({pin:{keyspace:s,partition:e,site:t,moveId:Fe()}}),jt=({
keyspace:s,name:e})=>m({pin:{keyspace:s,partition:e,moveId:Fe()}}),Yt=(s,e,t)=>z(n=>ut(n,{token:s,site:e,inParts:t}));function Wt(s,{
tag:e,timeoutMs:t,request:n,isTraced:i}){s.message(ht,r=>K(r,{tag:e,timeoutMs:t,trace:i||void 0}).raw(n))}var Kt=s=>Re(s,
{ping:!0}),Vt=(s,e)=>Re(s,{demand:e}),Ge=({start:s="",end:e,prefix:t=""})=>({start:s,end:e,prefix:t});function Xt(s){let{
key:e}=s;if(s.test==="exists")return{key:e,exists:s.exists};let t=Tn[s.is];if(t===void 0)throw new RangeError(`${s.is} i\
s not a comparison`);switch(s.test){case"version":return{key:e,compare:t,version:s.operand};case"value":return{key:e,compare:t,
value:s.operand};case"integer":return{key:e,compare:t,integer:s.operand}}}function je(s){switch(s.kind){case"put":return{
put:{key:s.key,value:s.value,ttlMs:ae(s.ttlMs)}};case"remove":return{delete:s};case"add":return{add:s};case"get":return{
get:s};case"max":return{max:s};case"removeRange":return{deleteRange:{limit:In(s.limit),...Ge(s)}}}}function Ye(s){if(!(s<=
Rn))throw new p(M("too_many_steps",`${s} steps are too many`))}function ae(s){if(s!==void 0){if(typeof s!="number"||s<0)
throw new RangeError(`${s} is not a time in milliseconds`);return Math.ceil(s)}}function In(s){if(s===void 0||typeof s==
"number"&&s>=1)return s;throw new RangeError(`${s} is not a limit: it must be at least 1`)}var Ln=1e3,ce=class s{keyspace;name;#e;#t;constructor(e,t,n){this.keyspace=t,this.name=n,this.#e=e,this.#t=C(t,n)}toString(){
return this.#t.name}async get(e,t){return(await this.lookUp(e,t)).item}async lookUp(e,t){return this.#n("read",It(this,e),
t)}scan(e={}){return this.#s(G(e))}async*#s(e){let{limit:t=1/0,start:n,end:i}=e;for(;t>0;){let r=Math.min(t,Ln),{items:o,
next:a}=await this.page({...e,start:n,end:i,limit:r});if(yield*o,a===void 0)return;t-=o.length,e.reverse?i=a:n=a}}async page(e={}){
let t=ze(this,e,e.limit,e.reverse);return this.#n("read",t,e)}async count(e={}){return(await this.#n("read",Lt(this,e),e)).
count}async put(e,t,n){return this.#r(n,i=>Pt(this,i,e,t,n?.ttlMs))}async delete(e,t){let n=await this.#r(t,i=>Nt(this,i,
e));return n.applied&&n.results[0]===!0}async add(e,t,n){return(await this.transact([Mt(e,t)],n)).results[0]}async transact(e,t){
return this.#r(t,n=>Ot(this,n,t?.when??[],e))}async outcome(e,t){let n=Ct(this,e),{written:i,rejected:r}=await this.#n("\
read",n,t);return r?{applied:!1,rejection:new p(r)}:i}async destroy(e){return this.#r(e,t=>Dt(this,t))}async expireIn(e,t){
return this.#r(t,n=>Ut(this,n,e??void 0))}watch(e){return Cn(this.updates(e))}updates(e={}){return Ue(this.#i,G(e))}snapshot(e={}){
return He(this.#i,G(e))}mirror(e={}){return At(this.#i,G(e))}async create(e=this.#e.dispatcher.identity.site,t){return this.#n(
"placement",Ht(this,e),t)}async locate(e){return this.#n("read",zt(this),e)}async moveTo(e,t){return this.#n("placement",
Ft(this,e),t)}async pin(e,t){return this.#n("placement",Gt(this,e),t)}async unpin(e){return this.#n("placement",jt(this),
e)}transfer(e,t,n={}){return _t(this,e,t,G(n))}beginTransfer(e,t,n={}){return De(this,e,t,n)}unfinishedTransfers(e={}){return kt(
this,e)}sweepTickets(e={}){return bt(this,e)}sibling({keyspace:e,name:t}){return new s(this.#e,e,t)}newRequestId(){return this.#e.
newRequestId()}get#i(){return{page:(e,t,n)=>this.#n("read",ze(this,e,t),{signal:n,isPatient:!0}),step:(e,t,n)=>this.#n("\
watch",qt(this,e,t),n),pause:(e,t)=>this.#e.pause(e,t)}}#n(e,t,n){return this.#e.call(e,this.#t,t,n)}#r(e,t){let n=e?.requestId,
i=n||this.#e.newRequestId(),r=this.#e.call("write",this.#t,t(i),e,i);return n?r.catch(o=>U(o,n)):r}};function G(s){let e=h=>h instanceof
Uint8Array?E(h):h,{prefix:t,start:n,end:i,as:r,reverse:o,limit:a,after:c,signal:d,timeoutMs:u,onTrace:f}=s;return{...{prefix:e(
t),start:e(n),end:e(i),as:e(r)},reverse:o,limit:a,after:c,signal:d,timeoutMs:u,onTrace:f}}async function*Cn(s){for await(let{
changes:e}of s)yield*e}var he=class{#e;constructor(e){this.#e=e}get site(){return this.#e.dispatcher.identity.site}get zone(){return this.topology.
zones.find(e=>e.sites.includes(this.site)).name}get topology(){return this.#e.topology}get stats(){return{...this.#e.dispatcher.
stats}}partition(e,t){return new ce(this.#e,e,E(t))}async issue(e,t,n){let{lifetimeMs:i,prefix:r="",requestId:o}=n;if(o&&
!n.birthZone){let w="with a requestId, give the birthZone of its first attempt";throw new p(M("malformed",w))}let a=n.birthZone||
this.zone,c=o||this.newRequestId(),d={keyspace:e,name:E(r)},u=Bt(d,c,a,i,t),f=C(e,c),{name:l,...h}=await this.#e.call("w\
rite",f,u,n,c).catch(w=>U(w,o,a));h.leader!==void 0&&this.#e.dispatcher.noteLeader(C(e,l),h.leader);let y=h.results;return{
...h,results:y,partition:this.partition(e,l)}}async trade(e,t){let n=t?.requestId,i=n||this.#e.newRequestId(),r=C(e[0]?.
in.keyspace??"",e[0]?.in.name??""),o=this.#e.call("write",r,$t(i,e),t,i);return n?o.catch(a=>U(a,n)):o}newRequestId(){return this.#e.
newRequestId()}setToken(e){this.#e.dispatcher.setIdentity({token:e.trim(),site:this.site},this.topology)}setSite(e){let{
dispatcher:t}=this.#e;e!==this.site&&t.setIdentity({...t.identity,site:e},this.topology)}close(){this.#e.close()}[Symbol.
dispose](){this.close()}};var Jt={now:()=>performance.now(),random:Math.random,setTimer(s,e){let t=setTimeout(e,s);return()=>clearTimeout(t)}},A=(s,e)=>e*
(1+s.random())/2;function P(s,e,t){return new Promise(n=>{if(t?.aborted)return n();let i=()=>{r(),t?.removeEventListener(
"abort",i),n()},r=s.setTimer(e,i);t?.addEventListener("abort",i)})}var Qt="7400";function es(s){let e=s.map(t=>t.trim()).filter(Boolean);if(e.length===0)throw new TypeError("give the addr\
ess of at least one node");return e.map(t=>{let n=ts(t.includes("://")?t:`https://${qn(t)}`);if(n&&/^https?:$/.test(n.protocol)&&
!n.username&&!t.endsWith(":"))return n.origin;throw new TypeError(`"${t}" is not an address: write HOST, HOST:PORT, [IPV\
6]:PORT or a URL`)})}function qn(s){let e=s.replace(/\/+$/,""),[,t="",n]=/^(.*):(\d+)$/.exec(e)??[],i=n&&(!We(e)||We(t)&&
n===Qt),[r,o]=i?[t,n]:[e,Qt];return We(r)?`[${r}]:${o}`:`${r}:${o}`}var We=s=>ts(`https://[${s}]`)!==void 0;function ts(s){
try{return new URL(s)}catch{return}}var Pn=200,Nn=2e3;async function N(s,e){let{urls:t,signal:n,timeoutMs:i,site:r=""}=e,o={authorization:`Bearer ${e.token}`};
/^[ -~]+$/.test(r)&&(o["edgeward-site"]=r);let a=s.now();s.lookUp&&await s.lookUp(t,n);let c=new AbortController,d=g("un\
reachable",`none of these answered: ${t.join(", ")}`),u,f=()=>c.abort(),l=s.setTimer(i,f);n?.addEventListener("abort",f),
n?.aborted&&f();let h=new Map,y=async w=>{h.set(w,s.now()+Nn);try{let v=await s.get(`${w}/v1/get-topology`,o,c.signal);u??=
{...On(JSON.parse(v),e),url:w,tookMs:s.now()-a},f()}catch(v){if(c.signal.aborted)return;d=v instanceof p?v:{...g("unreac\
hable",`${w}: ${v}`),cause:v},d.fate==="refused"&&f()}h.delete(w)};for(let w=0;!c.signal.aborted;w++){let v=t[w%t.length],
Y=P(s,Pn,c.signal),Ms=s.now()<(h.get(v)??0)?Y:y(v);await(w+1<t.length?Promise.race([Ms,Y]):Y)}if(l(),n?.removeEventListener(
"abort",f),u)return u;throw new p(n?.aborted?D(n):d)}function On(s,{urlOf:e}){if(s.error){let{reason:a="unspecified",fate:c,
message:d=""}=s.error;throw new p({reason:a,message:d,fate:c==="refused"?c:"retry"})}let t=new Map;for(let a of s.zones)
for(let c of a.sites)for(let{id:d=0,client_address:u,public_url:f}of c.nodes??[]){let l=e(u,f||void 0);t.set(d,{id:d,url:l,
site:c.name,zone:a.name})}let n=s.zones.map(({name:a,sites:c,round_trips_ms:d=[]})=>({name:a,sites:c.map(u=>u.name),roundTripsMs:d})),
{cluster:i="",catalog_version:r=0,node:o=0}=s;return{topology:{cluster:i,catalogVersion:r,zones:n,nodes:t},node:t.get(o)}}var $n=1e3,Bn=2;async function ss(s,e,{topology:t,node:n,url:i,tookMs:r},o){let a=[...t.nodes.values()],c=t.zones.find(h=>h.
sites.includes(o)),d=a.filter(h=>h.zone===c?.name),u=d.find(h=>h===n)??d[0];if(!u||a.some(h=>h.url===i))return h=>h;let l=[
...new Set([n??u,...d.slice(0,Bn)])].map(h=>h.url);try{return await N(s,{...e,urls:l,timeoutMs:$n+2*r}),h=>h}catch(h){if(!(h instanceof
p)||e.signal?.aborted)throw h;return y=>({...y,nodes:new Map(y.nodes).set(u.id,{...u,url:i})})}}var Dn={firstRetry:0,laterRetry:1e3,overdueHedge:1e3,stallHedge:1800},ue=class{#e=2e3;#t;constructor(e){this.#t=e}onSuccess(e){
this.#e=Math.min(this.#e+.2+Number(e),2e3)}onTick(e){this.#e=Math.min(this.#e+(e-this.#t)*.1,2e3),this.#t=e}spend(e){let t=this.#e>=
Dn[e]+1;return t&&this.#e--,t}};var Un={calls:{least:30,most:30},recovery:{least:200,most:200},watches:{least:200,most:5e3},nothing:{least:2e3,most:16e3}},
Hn=.75,S={None:0,Stalled:1,Silent:2,Dead:3},de=class{#e;#t=S.None;#s;#i;#n;#r;#o=0;#a=0;#h=-1/0;#c;constructor(e,t){this.#s=
this.#r=e,this.#e=t}get roundTripMs(){return this.#e}get suspicion(){return this.#t}get uploadMs(){return this.#a*1e-4}isStarved(e){
return e<this.#h}isInSlowMessage(e){return e-(this.#c??e)>=this.#e+20}onSent(e,t,n){this.#a+=t,this.#s=Math.min(this.#s,
e+this.#d(n,"batch"))}onHeard(e,t,n){if(this.#c=t==="part"?this.#c??e:void 0,t==="pong"&&this.#i!==void 0){let i=Math.min(
e-this.#i,4*this.#e+4);this.#e+=(i-this.#e)/4,this.#i=void 0}this.#u(e)>=120&&(this.#h=e+5e3),t!=="part"&&(this.#o=Math.
max(e-this.#r,Hn*this.#o),this.#r=e),this.#s=e+this.#d(n,t),this.#n=void 0,this.#a=0,this.#t=S.None}takePing(e){return this.#n||
e<this.#s?!1:(this.#i??=e,this.#n={since:e,excusedMs:this.uploadMs},!0)}judge(e,t,n){if(!this.#n)return;this.#n.excusedMs+=
Math.min(t,e-this.#n.since);let i=this.#u(e),r=n?3e3:0,o=S.None;return i>=2e3+r?o=S.Dead:i>=120+r?o=S.Silent:i>=4+this.#e/
2&&(o=S.Stalled),o>this.#t?this.#t=o:void 0}#u(e){return this.#n?e-(this.#n.since+this.#n.excusedMs+this.#e):0}#d(e,t){if(t===
"part")return 100;let{least:n,most:i}=Un[e];return Math.min(e!=="calls"||t==="pong"?Math.max(2*this.#o,n):2*this.#e+4,i)}};var zn=16<<20;function is(s){return new Map(Object.entries(s).map(([e,t])=>[t,e]))}var Fn=is(L),Gn=is(ct),fe=class{#e;read(e){
let t=ns(e);if(!t.part)return t;let n=(this.#e??=new T).raw(t.part.bytes);if(n.length>zn)throw new RangeError("a batch i\
s too large");return t.part.isLast?ns(n.take()):void 0}};function ns(s){let e=pt(new q(s)),{callLimit:t,destinationLimit:n,
maxWaitMs:i,minTimeMs:r,avoid:o,slow:a}=e,{catalogVersion:c,pong:d,receiving:u}=e,f={callLimit:t,destinationLimit:n,maxWaitMs:i,
minTimeMs:r,avoid:o,slow:a},l={replies:e.replies.map(jn),advice:f,catalogVersion:c,pong:d,receiving:u};return e.part.length>
0&&(l.part={bytes:e.part,isLast:!1}),e.lastPart.length>0&&(l.part={bytes:e.lastPart,isLast:!0}),e.error&&(l.error=Ve(e.error)),
l}function jn(s){let e={tag:s.tag,response:Yn(s)};s.successor!==void 0&&(e.successor=s.successor),s.error&&(e.error=Ve(s.
error));for(let t of s.trace){let[n,i]=[e.stages??={},Z[t.stage]??"unknown"];n[i]=(n[i]??0)+t.micros/1e3}return e}function Yn(s){
if(s.write)return Ke(s.write);if(s.get){let{version:e,leader:t,item:n}=s.get;return{version:e,leader:t,item:n&&le(n)}}if(s.
scan)return{...s.scan,items:s.scan.items.map(le)};if(s.watch)return{...s.watch,changes:s.watch.changes.map(Vn)};if(s.outcome){
let{leader:e,written:t,rejected:n}=s.outcome;return{leader:e,written:t&&Ke(t),rejected:n&&Ve(n)}}if(s.location){let{version:e,
leader:t,site:n,zone:i,bytes:r,pinned:o}=s.location;return{version:e,leader:t,site:n,zone:i,bytes:r,pinned:o}}return s.issued?
Zn(s.issued):s.count}var Ve=({reason:s,fate:e,message:t,leader:n,retryAfterMs:i})=>({reason:Fn.get(s)??"unspecified",fate:Gn.
get(e)??"unknown",message:t,leader:n,retryAfterMs:i||void 0}),Wn=864e13;function le({key:s,value:e,version:t,expiresAtMs:n}){
return new X(s,e,t,n===void 0?void 0:new Date(Math.min(n,Wn)))}function Ke({version:s,leader:e,failedCondition:t,results:n}){
return t===void 0?{applied:!0,version:s,leader:e,results:n.map(Kn)}:{applied:!1,version:s,leader:e,failedCondition:t}}var Kn=s=>s.
existed??s.sum??s.max??s.deletedRange??(s.got?.item&&le(s.got.item)),Vn=({version:s,edits:e})=>({version:s,edits:e.map(t=>Xn(
t,s))});function Xn({kind:s,key:e,value:t,expired:n,expiresAtMs:i},r){switch(s){case W.put:return{kind:"put",key:e,item:le(
{key:e,value:t,version:r,expiresAtMs:i})};case W.deleted:return{kind:"deleted",key:e,expired:n};case W.partition_deleted:
return{kind:"partition_deleted",expired:n};default:throw new RangeError(`an edit is of the unknown kind ${s}`)}}function Zn({
partition:s,endsAtMs:e,write:t}){let n=t&&Ke(t);if(!n?.applied)throw new RangeError("a new partition comes without its f\
irst write");return{...n,name:s,endsAt:new Date(e)}}var pe=class{#e=[];#t=[];push(e){this.#e.push(e)}unshift(e){this.#t.push(e)}shift(){return this.#t.length===0&&([this.#t,
this.#e]=[this.#e.reverse(),this.#t]),this.#t.pop()}},O=class{#e;#t=new Map;#s=new pe;#i=0;#n=0;constructor(e){this.#e=e}get size(){
return this.#i}push(e){let t=this.#e(e);this.#t.get(t)?.add(e)||(this.#t.set(t,new Set([e])),this.#s.push(t)),this.#i++}shift(){
let e=this.#r();if(e===void 0)return;let t=this.#s.shift(),n=this.#t.get(t);n.delete(e),this.#i--;let[i]=n,r=this.#r(),o=i&&
r&&r.waitingSince-i.waitingSince>250;return this.#n=o?(this.#n+1)%4:0,i===void 0?this.#t.delete(t):this.#n>0?this.#s.unshift(
t):this.#s.push(t),e}#r(){for(let e;(e=this.#s.shift())!==void 0;){let[t]=this.#t.get(e);if(t!==void 0)return this.#s.unshift(
e),t;this.#t.delete(e)}}delete(e){!this.#t.get(this.#e(e))?.delete(e)||--this.#i>0||(this.#t.clear(),this.#s=new pe)}leading(e){
let t=[];for(let n of this.#t.values())for(let i of n){if(!e(i))break;t.push(i)}return t}},ge=class{#e=new Map;#t=new Map;#s;constructor(e){
this.#s=Math.floor(e)}set(e,t){this.clear(e);let n=Math.max(Math.ceil(t),this.#s);this.#e.set(e,n),this.#t.get(n)?.add(e)||
this.#t.set(n,new Set([e]))}clear(e){let t=this.#e.get(e);if(t===void 0)return;this.#e.delete(e);let n=this.#t.get(t);n.
delete(e),n.size===0&&this.#t.delete(t)}takeDue(e){let t=[],n=i=>this.#t.get(i)?.forEach(r=>t.push(r));if(e-this.#s<1e3)
for(let i=this.#s;i<=e;i++)n(i);else for(let i of this.#t.keys())i<=e&&n(i);this.#s=Math.floor(e)+1;for(let i of t)this.
clear(i);return t}};var me=class{#e=new Map;#t=new Map;get holdsNone(){return this.#t.size===0}isClear(e,t){return!this.#t.has(e)&&this.#s(e)<
t}countAwaited(e,t){let n=this.#s(e)+t;n>0?this.#e.set(e,n):this.#e.delete(e)}hold(e){let t=this.#t.get(e.destination)??
new O(n=>n.route.name);this.#t.set(e.destination,t),t.push(e)}release(e){for(let[t,n]of this.#t)if(!(this.#s(t)>=e))return this.#t.
delete(t),n.size>1&&this.#t.set(t,n),n.shift()}delete(e){let t=this.#t.get(e.destination);t?.delete(e),t?.size===0&&this.#t.
delete(e.destination)}leading(e){return[...this.#t.values()].flatMap(t=>t.leading(e))}#s(e){return this.#e.get(e)??0}};var Jn=65536,Qn=262144,ei=20,rs={callLimit:0,destinationLimit:0,maxWaitMs:0,minTimeMs:0,avoid:!1,slow:!1},x={Good:0,Slow:1,
Avoided:2,Unreachable:3},we=class{node;keepalive;#e;#t;#s=new T;#i=new me;#n=new O(e=>e.route.name);#r=new Set;#o=0;#a=rs;#h=0;#c=0;#u=-1/0;constructor(e,t,n,i){
this.node=e,this.keepalive=n,this.#e=t,this.#t=i}get standing(){return this.#a===rs||this.keepalive.suspicion>=S.Silent?
x.Unreachable:this.#a.avoid?x.Avoided:this.#a.slow?x.Slow:x.Good}get isStalled(){return this.keepalive.suspicion!==S.None}get isInExcess(){
return this.#a.maxWaitMs>0}get hasRoom(){return this.#i.holdsNone&&this.#d}get isIdle(){return this.#r.size===0&&!this.#l}get awaited(){
return[...this.#r]}get held(){return this.#g(()=>!0)}movable(e){return this.held.filter(t=>this.#a.avoid||this.#y(e,t))}advise(e){
this.#a=e}onHeard(e,t){this.keepalive.onHeard(e,t,this.#w),this.sendHeld(e)}pingIfDue(e){let t=this.keepalive.takePing(e);
return t&&Kt(this.#M(0)),t}noteNewCall(){this.#c++}offer(e,t){let n=this.#y(e,t);if(this.#i.isClear(t.destination,this.#f)&&
n)return this.#x(e,t);t.place="held",t.node=this.node,n?this.#i.hold(t):this.#n.push(t),this.#t.set(t,t.cutoff),this.keepalive.
onSent(e,0,"calls")}sendHeld(e){for(;this.#l;){let n=this.#a.minTimeMs===0&&this.#n.size>0&&this.#d?this.#n.shift():this.#i.
release(this.#f);if(!n)return;this.#y(e,n)?this.#x(e,n):this.#n.push(n)}}findExcess(e){return!this.isInExcess||e<this.#u?
[]:(this.#u=e+ei,this.#g(t=>e-t.waitingSince>this.#a.maxWaitMs))}forget(e){e.place==="held"&&[this.#i,this.#n].forEach(t=>t.
delete(e)),this.#r.delete(e)&&(this.#i.countAwaited(e.destination,-1),e.kind==="watch"&&this.#o--)}close(){this.#s.clear()}get#d(){
return this.#f===1/0}get#f(){return this.standing>x.Slow||this.#e.bufferedAmount>=Qn?0:this.#h<this.#a.callLimit?1/0:Math.
min(this.#a.destinationLimit,(this.#r.size-this.#o)/2)}get#l(){return!this.#i.holdsNone||this.#n.size>0}get#w(){return this.#r.
size>this.#o||this.#l?"calls":this.#a.avoid||this.#a.slow?"recovery":this.#o>0?"watches":"nothing"}#y(e,t){return this.#a.
minTimeMs===0||t.hasTimeLeft(e,this.#a.minTimeMs)}#g(e){return this.#n.leading(e).concat(this.#i.leading(e))}#x(e,t){let n=t.
beginAttempt(e,this.node,this.keepalive.roundTripMs);Wt(this.#M(n.request.length),n),this.#h++,this.#r.add(t),this.#i.countAwaited(
t.destination,1),t.kind==="watch"&&this.#o++,this.keepalive.onSent(e,n.request.length,this.#w),this.#t.set(t,t.overdueAt(
e+this.keepalive.uploadMs))}#M(e){return this.#s.length+e>Jn&&this.#S(),this.#s.length===0&&queueMicrotask(()=>this.#S()),
this.#s}#S(){this.#s.length>0&&this.#e.send(Vt(this.#s,this.#c).take())}};var I=2,ti=3,si=3e3,ni=20,ii=500,ri=100,os=3,Xe=s=>s.stream?.standing??x.Unreachable,ye=s=>Xe(s)<=x.Slow,xe=class{#e;#t;#s=new Map;#i=[];#n=I;#r=[];#o=0;#a;#h=new Map;constructor(e,t){
this.#e=e,this.#t=t}setTopology(e,t,n){let i=this.#s,r=c=>i.get(c.id)?.node.url===c.url,o=oi(t,n,c=>r(c)?-1:this.#e.random());
this.#s=new Map,this.#h=t.nodes,this.#i=o.map(({nodes:c,roundTripMs:d},u)=>({links:c.map(l=>{let h=r(l)?i.get(l.id):{node:l,
tier:u,since:e,failures:0};return h.tier=u,this.#s.set(l.id,h),h}),roundTripMs:d})),this.#c(Math.min(this.#n,o.length)),
this.#o=e;let a=new Set(this.#r);return[...i.values()].flatMap(c=>a.has(c)?[]:this.#l(e,c))}closeAll(e){return this.#c(I),
this.#o=e,this.#a=void 0,[...this.#s.values()].flatMap(t=>this.#l(e,t))}close(e,t,n){let i=this.#s.get(t),{failures:r}=i,
[o]=this.#l(e,i),a=Math.min(ni*2**r,ii);i.since=e+A(this.#e,a),i.failures=r+1,this.#t.onClosed(o,n)}stream(e){return this.#s.
get(e)?.stream}get streams(){return this.#r.map(e=>e.stream).filter(e=>e!==void 0)}get bestStanding(){return Math.min(x.
Unreachable,...this.#r.map(Xe))}get isSettled(){let e=this.#r;return e.some(ye)&&!e.some(t=>t.socket&&!t.stream)}get siteLeader(){
return this.#a}wayTo(e){let t=this.#s.get(e);if(t&&t.tier<I&&ye(t))return"direct";let n=this.#h.get(e);return n?`zone ${n.
zone}`:"unknown"}noteLeader(e){this.#s.get(e)?.tier===0&&(this.#a=e)}isZoneStarved(e){let t=this.#r.filter(n=>n.tier<I);
return 2*t.filter(n=>n.stream?.keepalive.isStarved(e)).length>t.length}choose(e,t,n,i){let r=n===void 0?void 0:this.#s.get(
n)?.node.site,o,a=1/0,c=u=>{if(!ye(u)||i?.(u.stream)===!1)return!1;let f=(u.node.id===n?8:0)+(u.tier>=I?4:0)+(Xe(u)===x.
Slow?2:0)+(u.node.site===r?1:0);return f<a&&(o=u.stream,a=f),f===0},d=t===void 0?void 0:this.#s.get(t);if(d&&d.tier<I&&c(
d))return o;for(let{links:u}of this.#i.slice(0,this.#n))if(u.some((f,l)=>c(u[(e+l)%u.length])))break;return o}maintain(e,t){
this.#u(e);for(let n of this.#r)if(!n.socket)e>=n.since&&this.#d(e,n);else if(!n.stream){if(n.since=Math.min(e,n.since+t),
e-n.since<si)continue;this.close(e,n.node.id,g("unreachable",`${n.node.url} did not answer`))}}#c(e){this.#n=e,this.#r=this.#i.
slice(0,e).flatMap(t=>t.links)}#u(e){let t=this.#i[this.#n-1],n=this.#i.findIndex(i=>i.links.some(ye));if(n<0){let i=ri+
os*t.roundTripMs,r=this.#r.every(o=>o.failures>0);this.#n<this.#i.length&&(r||e-this.#o>=i)&&(this.#c(this.#n+1),this.#o=
e)}else if(this.#n>Math.max(I,n+1)&&t.links.every(i=>i.stream?.isIdle??!0)){for(let i of t.links)this.#l(e,i);this.#c(this.#n-
1)}}#d(e,t){let{id:n,url:i}=t.node,r=l=>this.close(this.#e.now(),n,l),o=l=>r(g("unreachable",`${i}: ${l}`)),a=l=>(...h)=>{
t.socket===f&&l(...h)},c=new fe,d=()=>t.stream&&this.#t.onHeard(t.stream),u=l=>{let h;try{h=c.read(l)}catch(y){return o(
y)}if(!h)return d();if(h.error)return r(h.error);this.#t.onHeard(t.stream??=this.#f(t,f),h)},f;try{f=this.#e.open(`${i.replace(
/^http/,"ws")}/v1/stream`,"edgeward.v1",{onOpen:a(()=>f.send(this.#t.hello())),onBytes:a(d),onMessage:a(u),onClose:a(o)})}catch(l){
return o(l)}t.socket=f,t.since=e}#f(e,t){let n=this.#e.now(),i=(n-e.since)/(2*os),r=new de(n,Math.max(this.#i[e.tier].roundTripMs,
i));return e.failures=0,new we(e.node.id,t,r,this.#t.timers)}#l(e,t){let{socket:n,stream:i}=t;return Object.assign(t,{socket:void 0,
stream:void 0,since:e,failures:0}),i?.close(),n?.close(),i?[i]:[]}};function oi(s,e,t){let n=s.zones.find(a=>a.sites.includes(
e));if(!n)throw new p(M("no_such_site",`there is no site named "${e}"`));let i=s.zones.map(({name:a},c)=>({nodes:[...s.nodes.
values()].filter(d=>d.zone===a),roundTripMs:n.roundTripsMs[c]??0})),[r]=i.splice(s.zones.indexOf(n),1),o=i.map(({nodes:a,
roundTripMs:c})=>({nodes:a.map(u=>({node:u,lot:t(u)})).sort((u,f)=>u.lot-f.lot).slice(0,ti).map(({node:u})=>u),roundTripMs:c}));
return[{...r,nodes:r.nodes.filter(a=>a.site===e)},{...r,nodes:r.nodes.filter(a=>a.site!==e)},...o.sort((a,c)=>a.roundTripMs-
c.roundTripMs)]}var Me=class{#e;#t;#s;#i=0;#n=0;#r;constructor(e,t){this.#e=e,this.#t=t,this.#o(e.now(),2)}get isStopped(){return!this.#s}hold(e){
this.#n++,this.#i>e+2&&this.#o(e,2)}release(){this.#n--}stop(){this.#s?.(),this.#s=void 0}#o(e,t){this.#s?.(),this.#i=e+
t,this.#s=this.#e.setTimer(t,this.#a)}#a=()=>{let e=this.#e.now(),t=Math.max(0,e-this.#i-3);this.#r??=e+Math.min(t,250);
let n=e>=this.#r;n&&(this.#r=void 0),this.#o(e,this.#n>0?2:50),this.#t(e,t,n)}};var as=100,ai=2e3,ci=1<<18,cs=M("closed","the client is closed"),Se=class{stats={calls:0,retries:0,hedges:0,overloads:0,
silences:0};#e;#t;#s;#i;#n;#r;#o=new Map;#a=new Set;#h=new Map;#c;#u=g("unreachable","no node is serving");#d={version:0,
node:-1};#f=-1/0;constructor(e,t,n,i){let r=e.now();this.#e=e,this.#c=n,this.#t=i,this.#i=new ge(r),this.#r=new ue(r),this.#s=
new xe(e,{timers:this.#i,hello:()=>Yt(this.#c.token,this.#c.site,!e.hearsBytes),onHeard:(o,a)=>this.#A(o,a),onClosed:(o,a)=>this.#L(
o,a)}),this.#s.setTopology(r,t,n.site),this.#n=new Me(e,(...o)=>this.#l(...o)),this.#s.maintain(r,0)}get identity(){return this.#c}get isSettled(){
return this.#s.isSettled}get newestCatalog(){return this.#d}get nearestNode(){return this.#s.choose(this.stats.calls,void 0,
void 0)?.node}start(e){let t=this.#e.now(),n=new Q(t,++this.stats.calls,e);return this.#n.isStopped?n.fail(cs):this.#o.size>=
this.#t?n.fail(g("overloaded","this client has too many calls under way")):(this.#o.set(n.serial,n),n.kind!=="watch"&&this.#n.
hold(t),this.#g(t,n)?.noteNewCall()),n}abandon(e,t){e.place!=="ended"&&this.#p(e).abandon(t)}noteLeader(e,t,n=t){this.#h.
size>=ci&&this.#h.clear(),this.#h.set(e.name,n<<16|t),this.#s.noteLeader(t)}setTopology(e){let t=this.#e.now();this.#_(t,
this.#s.setTopology(t,e,this.#c.site))}setIdentity(e,t){if(this.#n.isStopped)return;let n=this.#e.now(),i=this.#s.setTopology(
n,t,e.site);this.#c=e,this.#_(n,[...i,...this.#s.closeAll(n)]),this.#s.maintain(n,0)}redialAvoided(){let e=g("not_servin\
g","every node has asked to be avoided");for(let t of this.#s.streams)t.standing!==x.Avoided||!t.isIdle||this.#s.close(this.#e.
now(),t.node,e)}close(){this.#n.stop();for(let e of this.#o.values())this.abandon(e,cs);this.#s.closeAll(this.#e.now())}#l(e,t,n){
if(this.#r.onTick(e),n)for(let r of this.#i.takeDue(e))this.#v(e,r);let i=e<this.#f||this.#s.isZoneStarved(e);for(let r of this.#s.
streams)this.#I(e,r,t,i);this.#s.maintain(e,t)}#w(e){let t=this.#h.get(e.route.name);if(t===void 0)return;let n=t&65535;
if(this.#s.wayTo(n)==="direct")return n;let i=this.#s.stream(t>>>16);return i?.hasRoom&&!i.isStalled?i.node:n}#y(e){if(e.
kind==="watch")return"watch";let t=this.#h.get(e.route.name);return t===void 0?"unknown":this.#s.wayTo(t&65535)}#g(e,t){
t.destination=`${this.#y(t)}/${t.route.keyspace}`;let n=this.#w(t)??this.#s.siteLeader,i=this.#s.choose(t.route.hash,n,t.
leaving);if(!i){t.place="parked",this.#a.add(t),this.#i.set(t,t.cutoff);return}return i.isStalled&&i.hasRoom&&(i=this.#M(
e,t,i.node,"stallHedge")??i),i.offer(e,t),i}#x(e){let t=[...this.#a,...this.#s.streams.flatMap(i=>i.movable(e))];t.sort(
(i,r)=>i.waitingSince-r.waitingSince);let n=t.filter(i=>e<i.cutoff);for(let i of t)e<i.cutoff?this.#m(i):this.#E(i);for(let i of n)
this.#g(e,i)}#M(e,t,n,i){if(!t.mayHedge(e)||e<this.#f)return;let r=a=>!a.isStalled&&a.hasRoom,o=this.#s.choose(t.route.hash,
this.#w(t),n,r);if(!(!o||o.node===n||!this.#r.spend(i)))return this.stats.hedges++,o}#S(e,t,n){let i=this.#M(e,t,t.node,
n);return i?(this.#m(t),t.waitingSince=e,i.offer(e,t),!0):!1}#k(e,t){let n=t.retryNeed;e>=t.cutoff?this.#E(t):!n||this.#r.
spend(n)?(this.stats.retries++,t.wasRetried=n!==void 0,t.waitingSince=e,this.#g(e,t)):this.#i.set(t,Math.min(e+A(this.#e,
as),t.cutoff))}#E(e){e.place==="held"?(this.stats.overloads++,this.#p(e).fail(qe(e.node))):e.place==="parked"&&this.#s.bestStanding===
x.Avoided?this.#p(e).fail(g("not_serving","every node has asked to be avoided")):e.hasError?this.#p(e).fail(this.#u):(this.#m(
e),this.#i.set(e,e.deadline))}#v(e,t){if(e<this.#f&&t.renew(e)&&t.place!=="resting")return this.#i.set(t,t.place==="sent"?
t.deadline:t.cutoff);if(t.place==="held"||t.place==="parked")return this.#E(t);if(e>=t.deadline){let n=g("timed_out",`no\
 answer came from n${t.node} in time`),i=t.place==="sent"?n:this.#u;this.#p(t).fail(i)}else if(t.place==="resting")this.#k(
e,t);else if(!this.#S(e,t,"overdueHedge")){let n=e+A(this.#e,as);this.#i.set(t,t.mayHedge(n)?n:t.deadline)}}#A(e,t){let n=this.#e.
now(),{standing:i}=e;if(t){e.advise(t.advice),t.catalogVersion>this.#d.version&&(this.#d={version:t.catalogVersion,node:e.
node});for(let r of t.replies)this.#R(n,e,r)}e.onHeard(n,t?t.pong?"pong":"batch":"part"),(t?.receiving||e.keepalive.isInSlowMessage(
n))&&(this.#f=n+ai),e.standing!==i&&this.#x(n)}#R(e,t,n){let i=this.#o.get(yt(n.tag));if(!i)return;let r=i.onReply(e,t.node,
n),o=(n.response??n.error)?.leader;if(o!==void 0&&this.noteLeader(i.route,o,n.successor),n.response)return this.#r.onSuccess(
r&&i.wasRetried),this.#p(i).succeed(n.response);let a=n.error??{reason:"unspecified",fate:"unknown",message:"no response"};
a.reason==="no_such_keyspace"&&(a={...a,fate:"refused"}),i.onError(a),r&&this.#T(e,i,t,a)}#T(e,t,n,i){this.#m(t);let r=i.
reason==="overloaded",o=i.fate==="refused"||i.reason==="request_id_expired"||i.reason==="request_id_from_future"||r&&n.isInExcess;
r&&(this.stats.overloads++,t.leaving=void 0),t.excuse(i.retryAfterMs??0);let a=e+(i.retryAfterMs??0)+A(this.#e,t.backoffMs);
o||a>=t.cutoff?this.#E(t):this.#i.set(t,a)}#I(e,t,n,i){t.sendHeld(e);let{hasRoom:r,keepalive:o,node:a}=t;for(let d of t.
findExcess(e))this.#E(d);if(t.pingIfDue(e))return;let c=o.judge(e,n,i);if(c===S.Stalled){let d=r?t.awaited.filter(u=>u.mayHedgeStall):
[];for(let u of d)this.#S(e,u,"stallHedge")}else if(c!==void 0){if(this.#u=g("unreachable",`n${a} went silent`),c===S.Dead)
return this.#s.close(e,a,this.#u);this.stats.silences++,this.#b(e,t.awaited)}}#L(e,t){if(e&&(t.reason==="malformed"||t.reason===
"request_too_large")&&(t=g("unreachable",t.message)),this.#u=t,this.#_(this.#e.now(),e?[e]:[]),t.fate==="refused"&&this.#s.
bestStanding>x.Slow)for(let n of this.#a)this.#p(n).fail(t)}#_(e,t){if(t.length!==0){for(let n of t.flatMap(i=>i.held))n.
place="parked",this.#a.add(n);this.#b(e,t.flatMap(n=>n.awaited))}}#b(e,t){for(let n of t)this.#m(n);for(let n of t)this.#k(
e,n);this.#x(e)}#m(e){e.place==="parked"?this.#a.delete(e):e.place!=="resting"&&this.#s.stream(e.node)?.forget(e),e.place===
"sent"&&(e.leaving=e.node),e.place="resting"}#p(e){return this.#m(e),this.#i.clear(e),this.#o.delete(e.serial),e.kind!==
"watch"&&this.#n.release(),e}};var $=Array.from({length:256},(s,e)=>e.toString(16).padStart(2,"0")),hi=10,Ee=new Uint8Array(256*hi),Ze=Ee.length;function hs(s){
Ze===Ee.length&&(crypto.getRandomValues(Ee),Ze=0);let e=()=>Ee[Ze++],t=()=>$[e()]+$[e()],n=Math.floor(s).toString(16).padStart(
12,"0"),i=$[112|e()&15]+$[e()],r=$[128|e()&63]+$[e()];return`${n.slice(0,8)}-${n.slice(8)}-${i}-${r}-${t()}${t()}${t()}`}var ui=5e3,di=2e5,fi=250,li=500,us=10,ds=3,_e=class s{dispatcher;timeoutMs;#e;#t;#s;#i;#n=new AbortController;#r=new WeakMap;#o;static async open(e,t,n){
let{addresses:i,signal:r,timeoutMs:o=ui}=t,a=t.token.trim(),c={urls:es(i),token:a,timeoutMs:o,signal:r,urlOf:n},d=await N(
e,c),u=t.site??d.node?.site??"";u&&!d.topology.zones.some(w=>w.sites.includes(u))&&(d=await N(e,{...c,site:u}));let f=await ss(
e,c,d,u),l=f(d.topology),h=new s(e,c,f,l,{...t,token:a,site:u}),y=e.now()+fi;for(;!h.dispatcher.isSettled&&e.now()<y;)await P(
e,1);return h}constructor(e,t,n,i,{token:r,site:o,maxCalls:a=di,now:c=Date.now}){this.dispatcher=new Se(e,i,{token:r,site:o},
a),this.timeoutMs=t.timeoutMs,this.#e=e,this.#t={...t,signal:this.#n.signal},this.#s=n,this.#i=c,this.#o=i,this.#c()}get topology(){
return this.#o}newRequestId(){return hs(this.#i())}call(e,t,n,{signal:i,timeoutMs:r=this.timeoutMs,onTrace:o,isPatient:a=e===
"watch"}={},c){return new Promise((d,u)=>{if(!(r>0&&r<1/0))throw new RangeError("timeoutMs is not a time");if(i?.aborted)
throw new p(D(i));let f={kind:e,route:t,request:n,requestId:c,timeoutMs:r,isPatient:a,onTrace:o,resolve:d,reject:u};i?this.#a(
f,i):this.dispatcher.start(f)})}pause(e,t){return P(this.#e,A(this.#e,e),t)}close(){this.#n.abort(),this.dispatcher.close()}#a(e,t){
let n=this.#r.get(t)??this.#h(t),i=()=>this.dispatcher.abandon(r,D(t));n.add(i);let r=this.dispatcher.start({...e,resolve(o){
n.delete(i),e.resolve(o)},reject(o){n.delete(i),e.reject(o)}})}#h(e){let t=new Set;return e.addEventListener("abort",()=>t.
forEach(n=>n()),{once:!0}),this.#r.set(e,t),t}async#c(){let{signal:e}=this.#n,t=new Set;for(let n=0;!e.aborted;){await P(
this.#e,li,e);let{newestCatalog:i,nearestNode:r,identity:o}=this.dispatcher;n=r===void 0?n+1:0,n%ds===ds-1&&this.dispatcher.
redialAvoided();let c=n%us===us-1;if(i.version<=this.#o.catalogVersion&&!c)continue;let d=[i.node,r??-1].map(h=>this.#o.
nodes.get(h)),u=new Set([...this.#o.nodes.values()].map(h=>h.url));u.forEach(h=>t.add(h));let f=this.#t.urls.filter(h=>u.
has(h)||!t.has(h)),l=[...d.flatMap(h=>h?.url??[]),...f.length?f:u];try{let h={...this.#t,urls:l,token:o.token},y=this.#s(
(await N(this.#e,h)).topology);if(e.aborted||y.catalogVersion<=this.#o.catalogVersion)continue;this.dispatcher.setTopology(
y),this.#o=y}catch(h){if(!(h instanceof p))throw h}}}};var pi={...Jt,hearsBytes:!1,async get(s,e,t){return(await fetch(s,{headers:e,signal:t,cache:"no-store"})).text()},open(s,e,{
onOpen:t,onMessage:n,onClose:i}){let r=new WebSocket(s,e),o=". Is the node up, and this page's origin in its --allow-ori\
gin?";return r.binaryType="arraybuffer",r.onopen=()=>{o="",t()},r.onmessage=({data:a})=>n(new Uint8Array(a)),r.onclose=({
code:a})=>i(`the socket closed with code ${a}${o}`),r}};async function fs(s){let e=(t,n)=>n??`https://${t}`;return new he(
await _e.open(pi,s,e))}var _=s=>document.getElementById(s),gi=s=>new Promise(e=>setTimeout(e,s)),ls=(s,e)=>Math.hypot(s.x-e.x,(s.y-e.y)/2),Qe=s=>JSON.
parse(s.text),et=s=>{_("trouble").textContent=s.message};addEventListener("unhandledrejection",({reason:s})=>et(s));addEventListener(
"error",({error:s})=>et(s));async function ps(s){let e={authorization:`Bearer ${location.hash.split("=")[1]}`},t=await(await fetch(
s,{method:"POST",headers:e})).json();if(t.error)throw new Error(t.error.message);return t}var{name:j,token:mi,addresses:wi}=await ps(
"/game/join"),Ae=await fs({addresses:wi,token:mi,site:"paris"}),gs=Ae.partition("local","game/world"),ms=s=>Ae.partition(
"local",`game/player/${s}`),tt=ms(j),ws=[...document.querySelectorAll("section")],b={x:5,y:20+Math.random()*60},ke={...b},
Je=new Map,ve=[],be,ys=(s,e)=>tt.put(`input/${s}`,e);function yi(){let s=Math.min(1,.9/ls(b,ke));b.x+=(ke.x-b.x)*s,b.y+=
(ke.y-b.y)*s,st(j,"player me",b).textContent=j,Ae.setSite(ws[Math.min(2,Math.floor(b.x/100*3))].dataset.site)}async function xi(){
let s=performance.now();({leader:be}=await tt.put("input/position",JSON.stringify(b),{ttlMs:1e4}));let e=Ae.topology.nodes.
get(be??-1);_("latency").textContent=`${(performance.now()-s).toFixed(0)} ms`,_("leader").textContent=`n${be} in ${e?.site}`,
_("trouble").textContent="";for(let t of ws)t.classList.toggle("leads",e?.zone.endsWith(t.dataset.site)===!0);for(let t of Je.
values())ls(b,Qe(t))<2&&await ys(t.key,j)}async function Mi(){for await(let{items:s}of gs.mirror({prefix:"lantern/"})){for(let e of Je.
keys())s.has(e)||xs(e);for(let[e,t]of s)st(e,"lantern",Qe(t));Je=s}}async function Si(){for await(let{items:s}of tt.mirror(
{prefix:"lantern/"}))ve=[...s.keys()],_("lanterns").textContent=String(ve.length)}async function Ei(){let s=new Set([j]);
for await(let{items:e}of gs.mirror({prefix:"player/"}))for(let t of e.keys()){let n=t.slice(7);s.has(n)||(s.add(n),_i(n).
finally(()=>s.delete(n)))}}async function _i(s){for await(let{items:e}of ms(s).mirror({prefix:"input/position"})){let t=e.
get("input/position");if(!t)return xs(s);let n=st(s,"player",Qe(t));n.textContent=s,n.onclick=i=>{i.stopPropagation(),ve[0]&&
ys(ve[0],s)}}}function st(s,e,{x:t,y:n}){let i=_(s)??_("map").appendChild(document.createElement("div"));return Object.assign(
i.style,{left:`${t}%`,top:`${n}%`}),Object.assign(i,{id:s,className:e})}function xs(s){document.getElementById(s)?.remove()}
_("map").onclick=({clientX:s,clientY:e})=>{let{left:t,top:n,width:i,height:r}=_("map").getBoundingClientRect();ke={x:(s-
t)/i*100,y:(e-n)/r*100}};_("kill").onclick=()=>ps(`/demo/kill/node/${be}`);_("again").setAttribute("href",location.href);
setInterval(yi,30);for(let s of[Mi,Si,Ei])s();for(;;)await Promise.all([xi().catch(et),gi(100)]);
