// Generated from sdk/typescript by `npm run bundle`.
var Bt=new TextEncoder,je=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Ht=56320,Dt=/([\udc80-\udcff])/u;function _(i){
if(typeof i=="string")return i;try{return je.decode(i)}catch{return Array.from(i,e=>String.fromCharCode(e<128?e:Ht+e)).join(
"")}}function zt(i){if(typeof i!="string")return i;if(!Dt.test(i))return Bt.encode(i);let t=i.split(Dt);return Uint8Array.
from(t.flatMap((e,s)=>s%2?e.charCodeAt(0)-Ht:[...Bt.encode(e)]))}var Ft=["unknown","retry","refused"],jt={unspecified:0,overloaded:1,not_serving:2,unavailable:3,timed_out:4,too_many_watches:5,
unreachable:6,too_many_connections:7,not_placed:8,bad_token:10,token_expired:11,token_revoked:12,forbidden:13,no_such_keyspace:20,
no_such_partition:21,no_such_site:22,no_such_route:23,keyspace_exists:24,cannot_place:25,overtaken:26,pinned:27,catalog_full:28,
unsafe_change:29,malformed:30,bad_name:31,empty_key:32,key_too_large:33,value_too_large:34,too_many_steps:35,transaction_too_large:36,
request_too_large:37,partition_full:38,not_an_integer:39,overflow:40,results_full:41,bad_request_id:50,request_id_reused:51,
request_id_from_future:52,request_id_expired:53,changes_gone:54,finished:55},l=class extends Error{name="EdgewardError";reason;fate;requestId;retryAfterMs;constructor({
reason:t,fate:e,message:s,requestId:n,retryAfterMs:r,cause:o}){super(s,o===void 0?void 0:{cause:o}),this.reason=t,this.fate=
e,this.requestId=n,this.retryAfterMs=r}},g=(i,t)=>({reason:i,fate:"retry",message:t}),E=(i,t)=>({reason:i,fate:"refused",
message:t}),C=i=>({...g("aborted","the call was aborted"),cause:i.reason}),U=(i,t)=>i instanceof l&&i.reason===t;var L=class{key;value;version;expiresAt;constructor(t,e,s,n){this.key=t,this.value=e,this.version=s,this.expiresAt=n}get text(){
return _(this.value)}get integer(){let{text:t}=this;if(!/^[-+]?\d+$/.test(t))throw new SyntaxError(`${this.key} does not\
 hold an integer`);return BigInt(t)}},B=["unknown","retry","link","admission","turn","lookup","creation","redirect","for\
ward","handoff","election","sync","replication","reply"];var D=class{#t;#e=new Map;#s;#i={};constructor(t){this.#t=t}onSent(t,e){this.#e.set(e,t)}onReply(t,e,s,n){let r=this.#e.
get(e);if(r===void 0)return;let o=this.#s&&this.#s.at<=r?this.#s:void 0;o||(this.#i={}),this.#s={node:s,at:t},this.#n("r\
etry",r-(o?.at??this.#t));let a=Object.values(n??{}).reduce((h,c)=>h+c,0);this.#n(n?"link":"unknown",t-r-a);for(let h of B)
this.#n(h,n?.[h]??0)}get trace(){return this.#s&&{node:this.#s.node,stages:this.#i}}#n(t,e){e>0&&(this.#i[t]=(this.#i[t]??
0)+e)}};var Ye=1e3,Ve=2e3,Ge=500,Xe=4,Ke=250,pt=256;function N(i,t){let e=`${i}/${t}`,s=2166136261;for(let n=0;n<e.length;n++)s=
Math.imul(s^e.charCodeAt(n),16777619);return{name:e,hash:s>>>2}}var gt=i=>g("overloaded",`n${i} had no room for the call\
 in time`),Yt=i=>Math.floor(i/pt),H=class{serial;kind;route;deadline;cutoff;place="resting";node=-1;waitingSince;leaving;#t;#e;wasRetried=!1;#s=0;#i=0;#n;constructor(t,e,s){
this.serial=e,this.kind=s.kind,this.route=s.route,this.deadline=t+s.timeoutMs,this.cutoff=this.deadline-Math.min(Ge,s.timeoutMs/
10),this.waitingSince=t,this.#t=s,this.#e=s.onTrace&&this.kind!=="watch"?new D(t):void 0}get hasError(){return this.#n!==
void 0}get retryNeed(){if(this.kind!=="watch")return this.#s<=1?"firstRetry":"laterRetry"}get backoffMs(){return Math.min(
Xe*2**this.#s,Ke)}mayHedge(t){return(this.kind==="read"||this.kind==="write")&&t<this.cutoff}overdueAt(t){let e=t+Ye*2**
(this.#s-1);return this.mayHedge(e)?e:this.deadline}beginAttempt(t,e,s){let{request:n,timeoutMs:r}=this.#t;t-this.waitingSince>
r/2&&(this.#n??=gt(e)),this.place="sent",this.node=e,this.#s++,this.#i++,this.#e?.onSent(t,this.#r);let o=this.deadline-
t,a=Math.min(Ve,o/3)+2*s,h=Math.floor(Math.max(o-a,o/4,1));return{tag:this.#r,timeoutMs:h,request:n,isTraced:this.#e!==void 0}}onReply(t,e,{
tag:s,stages:n}){return this.#e?.onReply(t,s,e,n),this.place==="sent"&&s===this.#r}onError(t){t.fate!=="unknown"&&this.#i--,
this.#n=t}succeed(t){this.#o(),this.#t.resolve(t)}fail(t){this.abandon(this.#n??t)}abandon(t){if(this.#i>0&&(this.kind===
"write"||this.kind==="placement")){let e=t.fate==="unknown"?"":"; an attempt may yet apply",{requestId:s}=this.#t;t={...t,
fate:"unknown",message:t.message+e,requestId:s}}else t.fate==="unknown"&&t.reason!=="request_id_expired"&&(t={...t,fate:"\
retry"});this.#o(),this.#t.reject(new l(t))}get#r(){return this.serial*pt+this.#s%pt}#o(){this.place="ended";let t=this.#e?.
trace;t&&queueMicrotask(()=>this.#t.onTrace?.(t))}};var mt=i=>({test:"exists",key:i,exists:!0}),wt=i=>({test:"exists",key:i,exists:!1});function Vt(i,t,e){return{test:"vers\
ion",key:i,is:t,operand:e}}function z(i,t,e){return{kind:"put",key:i,value:t,ttlMs:e?.ttlMs}}var yt=i=>({kind:"remove",key:i}),Gt=(i,t)=>({kind:"ad\
d",key:i,delta:t});var j=0,We=1,F=2,Ze=5,Je=10,Xt=4096,Qe=1<<18,q=class{#t=new Uint8Array(Xt);#e=0;get length(){return this.#e}uint(t,e){if(e===
void 0)return this;if(!Number.isSafeInteger(e)||e<0)throw new RangeError(`${e} is not a whole number of zero or more`);return this.#i(
t,j),this.#n(e),this}bool(t,e){return e===void 0?this:this.uint(t,e?1:0)}uint64(t,e){if(e===void 0)return this;if(BigInt.
asUintN(64,e)!==e)throw new RangeError(`${e} is not a version`);for(this.#i(t,j);e>0x7fn;e>>=7n)this.#t[this.#e++]=Number(
e&0x7fn)|128;return this.#t[this.#e++]=Number(e),this}sint64(t,e){if(typeof e=="number"&&!Number.isSafeInteger(e))throw new RangeError(
`${e} is not a safe integer: use a bigint`);let s=BigInt(e);if(BigInt.asIntN(64,s)!==s)throw new RangeError(`${s} is bey\
ond 64 bits`);return this.uint64(t,s<<1n^s>>63n)}optionalBytes(t,e){return e===void 0?this:this.bytes(t,e)}bytes(t,e){if(typeof e==
"string"&&this.#s(t,e))return this;let s=zt(e);if(!ArrayBuffer.isView(s)||s.BYTES_PER_ELEMENT!==1)throw new TypeError(`e\
xpected a string or a Uint8Array, and got ${typeof e}`);return this.#i(t,F),this.#n(s.length),this.raw(s)}raw(t){return this.#r(
t.length),this.#t.set(t,this.#e),this.#e+=t.length,this}message(t,e){this.#i(t,F);let s=++this.#e;e(this);let n=this.#e-
s,r=0;for(let o=n>>>7;o>0;o>>>=7)r++;return r>0&&(this.#r(r),this.#t.copyWithin(s+r,s,s+n)),this.#e=s-1,this.#n(n),this.#e+=
n,this}take(){let t=this.#t.slice(0,this.#e);return this.clear(),t}clear(){this.#e=0,this.#t.length>Qe&&(this.#t=new Uint8Array(
Xt))}#s(t,e){if(e.length>127)return!1;let s=this.#e;this.#i(t,F),this.#n(e.length),this.#r(e.length);for(let n=0;n<e.length;n++){
let r=e.charCodeAt(n);if(r>127)return this.#e=s,!1;this.#t[this.#e++]=r}return!0}#i(t,e){this.#r(2*Je),this.#n(t<<3|e)}#n(t){
for(;t>127;t=Math.floor(t/128))this.#t[this.#e++]=t%128|128;this.#t[this.#e++]=t}#r(t){if(this.#e+t<=this.#t.length)return;
let e=new Uint8Array(Math.max(2*this.#t.length,this.#e+t));e.set(this.#t),this.#t=e}},St=new q;function O(i){return St.clear(),
i(St),St.take()}var A=class{#t;#e=0;#s;#i=-1;#n=j;constructor(t){this.#t=new Uint8Array(t.buffer,t.byteOffset,t.length),
this.#s=t.length}next(){if(this.#e===this.#i&&this.#r(),this.#e===this.#s)return 0;let t=this.uint();if(t<8||t>4294967295)
throw new RangeError("a field has no valid number");return this.#n=t&7,this.#i=this.#e,t>>>3}uint(){for(let t=0,e=1;e<2**
64;e*=128){let s=this.#t[this.#o(1)];if(t+=(s&127)*e,s<128)return t}throw new RangeError("an integer is too long")}bool(){
return this.uint()!==0}uint64(){let t=this.#e,e=this.uint();return Number.isSafeInteger(e)?BigInt(e):this.#t.subarray(t,
this.#e).reduceRight((n,r)=>n<<7n|BigInt(r&127),0n)}sint64(){let t=this.uint64();return t>>1n^-(t&1n)}bytes(){return this.#t.
slice(this.#o(this.uint()),this.#e)}text(){return _(this.#t.subarray(this.#o(this.uint()),this.#e))}message(t){let e=this.#s,
s=this.#o(this.uint()),n=this.#e;this.#e=s,this.#s=n;let r=t(this);return this.#e=n,this.#s=e,r}#r(){if(this.#n===j)this.
uint();else if(this.#n===F)this.#o(this.uint());else if(this.#n===We)this.#o(8);else if(this.#n===Ze)this.#o(4);else throw new RangeError(
"a field has an unknown type")}#o(t){if(t>this.#s-this.#e)throw new RangeError("the message is cut short");return this.#e+=
t,this.#e-t}};function xt({keyspace:i,name:t,key:e,value:s,version:n}){return O(r=>r.bytes(1,i).bytes(2,t).bytes(3,e).optionalBytes(4,
s).uint64(5,n))}function Kt(i){let t=new A(i),s={keyspace:"",name:"",key:"",value:new Uint8Array,version:0n};for(let n;n=
t.next();)n===1?s.keyspace=t.text():n===2?s.name=t.text():n===3?s.key=t.text():n===4?s.value=t.bytes():n===5&&(s.version=
t.uint64());return s}var X="~transfer/out/",P="~transfer/in/",ts={missing:"the item is not in the source, or changed while the transfer began",
occupied:"the destination's key is in use",not_begun:"the transfer did not begin",blocked:"the destination's key came in\
to use: free it, or finish the transfer with another",destination_finished:"the destination has finished, so the item ma\
y never have arrived",interrupted:"the transfer was interrupted, so finish the source's unfinished transfers"},x=class extends Error{name="\
TransferError";reason;constructor(t,e){super(ts[t]+(e?`: ${e.message}`:""),e&&{cause:e}),this.reason=t}},Y=class{id;source;destination;key;value;constructor(t,e,s,n,r){
this.id=t,this.source=e,this.destination=s,this.key=n,this.value=r}async finish({as:t=this.key,...e}={}){let s=K(e),n=P+
this.id,r=[mt(n),wt(t)],o=this.destination.transact([yt(n),z(t,this.value)],{...s,when:r}),a=await V(o).catch(G("interru\
pted"));if(a?.applied===!1&&a.failedCondition===1)throw new x("blocked");if(await V(this.source.delete(X+this.id,s)).catch(
G("interrupted")),!a)throw new x("destination_finished")}};async function Wt(i,t,e,s){let n=await i.get(t,s).catch(G("no\
t_begun"));if(!n)throw new x("missing");await(await Mt(i,n,e,s)).finish(s)}async function Mt(i,t,e,s){let[n,r,o]=[i.newRequestId(),
_(s.as??t.key),K(s)],a=xt({...i,key:t.key,version:t.version});if(!(await e.transact([z(P+n,a)],{...o,when:[wt(r)]}).catch(
G("not_begun"))).applied)throw new x("occupied");let c=xt({...e,key:r,value:t.value}),d=[mt(t.key),Vt(t.key,"==",t.version)],
f=new x("missing");try{if((await i.transact([yt(t.key),z(X+n,c)],{...o,when:d})).applied)return new Y(n,i,e,r,t.value)}catch(u){
if(!(u instanceof l))throw u;if(u.fate==="unknown")throw new x("interrupted",u);f=new x("not_begun",u)}throw await e.delete(
P+n,o).catch(()=>{}),f}async function Zt(i,t){let e=[];for await(let{id:s,record:n}of Qt(i,X,t))e.push(new Y(s,i,i.sibling(
n),n.key,n.value));return e}async function Jt(i,t){let e=K(t),s=0;for await(let{id:n,record:r}of Qt(i,P,e)){let o=i.sibling(
r);(await V(o.get(r.key,e)))?.version!==r.version&&(await V(o.get(X+n,e))||(await i.delete(P+n,e),s++))}return s}async function*Qt(i,t,e){
for await(let{key:s,value:n}of i.scan({...K(e),prefix:t})){let r;try{r=Kt(n)}catch{throw new l(E("malformed",`${s} in ${i}\
 is not a transfer's record`))}yield{id:s.slice(t.length),record:r}}}var K=({signal:i,timeoutMs:t,onTrace:e})=>({signal:i,
timeoutMs:t,onTrace:e});function V(i){return i.catch(t=>U(t,"finished")?void 0:Promise.reject(t))}function G(i){return t=>{
throw t instanceof l?new x(i,t):t}}var ss=8e3,is=200,ns=1e3;async function*_t(i,t){let{prefix:e,signal:s}=t,{after:n}=t,r=()=>i.step(e,n,{signal:s,timeoutMs:ss});
for(;;){let{through:o,changes:a}=await se(i,s,r);(n===void 0||o>n)&&(n=o),yield{through:n,changes:a}}}async function Et(i,t){
let{prefix:e,signal:s}=t;await i.step(e,void 0,{signal:s});let n=new Map,r=async h=>{let c=await i.page({prefix:e,start:h,
limit:ns,signal:s});for(let d of c.items)n.set(d.key,d);return c},o=await r(void 0),{version:a}=o;for(;o.next!==void 0;)
o=await r(o.next);for(;a<o.version;){let{through:h,changes:c}=await i.step(e,a,{signal:s});ee(n,c),h>a&&(a=h)}return{version:a,
items:n}}async function*te(i,t){for(;;)try{let e=await se(i,t.signal,()=>Et(i,t));yield e;for await(let{through:s,changes:n}of _t(
i,{...t,after:e.version}))n.length!==0&&(e={version:s,items:ee(new Map(e.items),n)},yield e)}catch(e){if(!U(e,"changes_g\
one"))throw e}}function ee(i,t){for(let e of t.flatMap(s=>s.edits))e.kind==="put"?i.set(e.key,e.item):e.kind==="deleted"?
i.delete(e.key):i.clear();return i}async function se(i,t,e){for(;;){try{return await e()}catch(s){if(!(s instanceof l&&s.
fate!=="refused")||s.reason==="aborted")throw s}await i.pause(is,t)}}var os=(8<<20)-128,as=65472,hs=["==","!=","<","<=",">",">="];function m(i,{keyspace:t,name:e},s){let n=O(r=>r.message(i,
o=>{o.bytes(1,t).bytes(2,e),s?.(o)}));if(n.length>os)throw new l(E("request_too_large",`${n.length} bytes are too many`));
return n}var ie=(i,t)=>m(3,i,e=>e.bytes(3,t)),ne=(i,t,e,s)=>m(6,i,n=>bt(n,3,t).uint(6,vt(e)).bool(7,s)),re=(i,t)=>m(20,i,
e=>bt(e,3,t)),oe=(i,t)=>m(8,i,e=>e.bytes(3,t)),ae=(i,t,e)=>m(9,i,s=>s.optionalBytes(3,t).uint64(4,e)),he=(i,t,e,s,n)=>m(
4,i,r=>r.bytes(3,t).bytes(4,e).bytes(5,s).uint(6,W(n))),ce=(i,t,e)=>m(5,i,s=>s.bytes(3,t).bytes(4,e));function de(i,t,e,s){
return Ee(e.length+s.length),m(7,i,n=>{n.bytes(3,t);for(let r of e)n.message(4,()=>cs(n,r));for(let r of s)n.message(5,()=>_e(
n,r))})}function ue(i,t,e,s,n){return Ee(n.length),m(17,i,r=>{r.bytes(3,t).bytes(4,e).uint(5,W(s));for(let o of n)r.message(
6,()=>_e(r,o))})}var fe=(i,t)=>m(11,i,e=>e.bytes(3,t)),le=(i,t,e)=>m(12,i,s=>s.bytes(3,t).uint(4,W(e))),pe=(i,t)=>m(10,i,
e=>e.bytes(3,t)),ge=i=>m(13,i),me=()=>1+Math.floor(Math.random()*2**52),we=(i,t)=>m(14,i,e=>e.bytes(3,t).uint(4,me())),kt=(i,t)=>m(
15,i,e=>e.optionalBytes(3,t).uint(4,me())),ye=(i,t)=>O(e=>e.bytes(1,i).bytes(2,t));function Se(i,{tag:t,timeoutMs:e,request:s,
isTraced:n}){i.message(1,r=>{r.uint(1,t).uint(2,vt(e)).raw(s),n&&r.bool(16,!0)})}var xe=i=>i.bool(2,!0),Me=(i,t)=>i.uint(
3,t);function bt(i,t,{start:e,end:s,prefix:n}){return i.optionalBytes(t,e).optionalBytes(t+1,s).optionalBytes(t+2,n)}function cs(i,t){
if(i.bytes(1,t.key),t.test==="exists")return i.bool(3,t.exists);switch(i.uint(2,hs.indexOf(t.is)),t.test){case"version":
return i.uint64(4,t.operand);case"value":return i.bytes(5,t.operand);case"integer":return i.sint64(6,t.operand)}}function _e(i,t){
switch(t.kind){case"put":return i.message(1,()=>i.bytes(1,t.key).bytes(2,t.value).uint(3,W(t.ttlMs)));case"remove":return i.
message(2,()=>i.bytes(1,t.key));case"add":return i.message(3,()=>i.bytes(1,t.key).sint64(2,t.delta));case"get":return i.
message(4,()=>i.bytes(1,t.key));case"max":return i.message(5,()=>i.bytes(1,t.key).sint64(2,t.value));case"removeRange":return i.
message(6,()=>bt(i,1,t).uint(4,vt(t.limit)))}}function Ee(i){if(!(i<=as))throw new l(E("too_many_steps",`${i} steps are \
too many`))}var W=i=>i===void 0?void 0:Math.ceil(i),vt=i=>i===void 0?void 0:Math.min(i,4294967295);var ds=1e3,Z=class i{keyspace;name;#t;#e;constructor(t,e,s){this.keyspace=e,this.name=s,this.#t=t,this.#e=N(e,s)}toString(){
return this.#e.name}async get(t,e){return(await this.lookUp(t,e)).item}async lookUp(t,e){return this.#i("read",ie(this,t),
e)}async*scan(t={}){let{limit:e=1/0,start:s,end:n}=t;for(;e>0;){let r=Math.min(e,ds),{items:o,next:a}=await this.page({...t,
start:s,end:n,limit:r});if(yield*o,a===void 0)return;e-=o.length,t.reverse?n=a:s=a}}async page(t={}){let e=ne(this,t,t.limit,
t.reverse);return this.#i("read",e,t)}async count(t={}){return(await this.#i("read",re(this,t),t)).count}async put(t,e,s){
return this.#n(s,n=>he(this,n,t,e,s?.ttlMs))}async delete(t,e){let s=await this.#n(e,n=>ce(this,n,t));return s.applied&&
s.results[0]===!0}async add(t,e,s){return(await this.transact([Gt(t,e)],s)).results[0]}async transact(t,e){return this.#n(
e,s=>de(this,s,e?.when??[],t))}async outcome(t,e){let s=oe(this,t),{written:n,rejected:r}=await this.#i("read",s,e);if(r)
throw new l(r);return n}async destroy(t){return this.#n(t,e=>fe(this,e))}async expireIn(t,e){return this.#n(e,s=>le(this,
s,t??void 0))}async*watch(t){for await(let{changes:e}of this.updates(t))yield*e}updates(t={}){return _t(this.#s,t)}snapshot(t={}){
return Et(this.#s,t)}mirror(t={}){return te(this.#s,t)}async create(t=this.#t.dispatcher.identity.site,e){return this.#i(
"placement",pe(this,t),e)}async locate(t){return this.#i("read",ge(this),t)}async moveTo(t,e){return this.#i("placement",
we(this,t),e)}async pin(t,e){return this.#i("placement",kt(this,t),e)}async unpin(t){return this.#i("placement",kt(this),
t)}transfer(t,e,s={}){return Wt(this,t,e,s)}beginTransfer(t,e,s={}){return Mt(this,t,e,s)}unfinishedTransfers(t={}){return Zt(
this,t)}sweepTickets(t={}){return Jt(this,t)}sibling({keyspace:t,name:e}){return new i(this.#t,t,e)}newRequestId(){return this.#t.
newRequestId()}get#s(){return{page:t=>this.page(t),step:(t,e,s)=>this.#i("watch",ae(this,t,e),s),pause:(t,e)=>this.#t.pause(
t,e)}}#i(t,e,s){return this.#t.call(t,this.#e,e,s)}#n(t,e){let s=t?.requestId||this.#t.newRequestId();return this.#t.call(
"write",this.#e,e(s),t,s)}};var J=class{#t;constructor(t){this.#t=t}get site(){return this.#t.dispatcher.identity.site}get zone(){return this.topology.
zones.find(t=>t.sites.includes(this.site)).name}get topology(){return this.#t.topology}get stats(){return{...this.#t.dispatcher.
stats}}partition(t,e){return new Z(this.#t,t,_(e))}async issue(t,e,s){let{lifetimeMs:n,prefix:r="",birthZone:o=this.zone}=s,
a=s.requestId||this.newRequestId(),h={keyspace:t,name:_(r)},c=ue(h,a,o,n,e),d=N(t,a),{name:f,...u}=await this.#t.call("w\
rite",d,c,s,a);u.leader!==void 0&&this.#t.dispatcher.noteLeader(N(t,f),u.leader);let p=u.results;return{...u,results:p,partition:this.
partition(t,f)}}newRequestId(){return this.#t.newRequestId()}setToken(t){this.#t.dispatcher.setIdentity({token:t,site:this.
site},this.topology)}setSite(t){let{dispatcher:e}=this.#t;t!==this.site&&e.setIdentity({...e.identity,site:t},this.topology)}close(){
this.#t.close()}[Symbol.dispose](){this.close()}};var be={now:()=>performance.now(),random:Math.random,setTimer(i,t){let e=setTimeout(t,i);return()=>clearTimeout(e)}},b=(i,t)=>t*
(1+i.random())/2;function T(i,t,e){return new Promise(s=>{if(e?.aborted)return s();let n=()=>{r(),e?.removeEventListener(
"abort",n),s()},r=i.setTimer(t,n);e?.addEventListener("abort",n)})}var us={firstRetry:0,laterRetry:1e3,overdueHedge:1e3,stallHedge:1800},Q=class{#t=2e3;#e;constructor(t){this.#e=t}onSuccess(t){
this.#t=Math.min(this.#t+.2+Number(t),2e3)}onTick(t){this.#t=Math.min(this.#t+(t-this.#e)*.1,2e3),this.#e=t}spend(t){let e=this.#t>=
us[t]+1;return e&&this.#t--,e}};var ve={calls:30,watches:200,nothing:2e3},y={None:0,Stalled:1,Silent:2,Dead:3},tt=class{#t;#e=y.None;#s;#i;#n;#r=0;#o=-1/0;constructor(t,e){
this.#s=t,this.#t=e}get roundTripMs(){return this.#t}get suspicion(){return this.#e}get uploadMs(){return this.#r*1e-4}isStarved(t){
return t<this.#o}onSent(t,e,s){this.#r+=e,this.#s=Math.min(this.#s,t+this.#h(s,!1))}onHeard(t,e,s){if(e&&this.#i!==void 0){
let n=Math.min(t-this.#i,4*this.#t+4);this.#t+=(n-this.#t)/4,this.#i=void 0}this.#a(t)>=120&&(this.#o=t+5e3),this.#s=t+this.#h(
s,e),this.#n=void 0,this.#r=0,this.#e=y.None}takePing(t){return this.#n||t<this.#s?!1:(this.#i??=t,this.#n={since:t,excusedMs:this.
uploadMs},!0)}judge(t,e,s){if(!this.#n)return;this.#n.excusedMs+=Math.min(e,t-this.#n.since);let n=this.#a(t),r=s?3e3:0,
o=y.None;return n>=2e3+r?o=y.Dead:n>=120+r?o=y.Silent:n>=4+this.#t/2&&(o=y.Stalled),o>this.#e?this.#e=o:void 0}#a(t){return this.#n?
t-(this.#n.since+this.#n.excusedMs+this.#t):0}#h(t,e){return t!=="calls"||e?ve[t]:Math.min(2*this.#t+4,ve.calls)}};var Ae=new Uint8Array,fs=new Map(Object.entries(jt).map(([i,t])=>[t,i]));function Te(i){let t=new A(i),e={callLimit:0,maxWaitMs:0,
avoid:!1,slow:!1},s={replies:[],advice:e,catalogVersion:0,pong:!1};for(let n;n=t.next();)n===1?s.replies.push(t.message(
ps)):n===2?s.catalogVersion=t.uint():n===3?e.avoid=t.bool():n===4?s.pong=t.bool():n===5?e.callLimit=t.uint():n===6?e.maxWaitMs=
t.uint():n===7?e.slow=t.bool():n===15&&(s.error=t.message(At));return s}var ls={3:ms,4:Rt,5:ws,6:Es,7:ks,8:As,9:Ts,12:ys};
function ps(i){let t={tag:0,response:void 0};for(let e;e=i.next();){let s=ls[e];s?t.response=i.message(s):e===1?t.tag=i.
uint():e===2?t.error=i.message(At):e===15&&i.message(()=>gs(i,t.stages??={}))}return t}function gs(i,t){let e="unknown",
s=0;for(let n;n=i.next();)n===1?e=B[i.uint()]??"unknown":n===2&&(s=i.uint());t[e]=(t[e]??0)+s/1e3}function At(i){let t={
reason:"unspecified",fate:"unknown",message:""};for(let e;e=i.next();)e===1?t.reason=fs.get(i.uint())??"unspecified":e===
2?t.fate=Ft[i.uint()]??"unknown":e===3?t.message=i.text():e===4?t.leader=i.uint():e===6&&(t.retryAfterMs=i.uint());return t}
function v(i,t){let e=0n,s;for(let n;n=i.next();)n===1?e=i.uint64():n===2?s=i.uint():t(n);return{version:e,leader:s}}function Tt(i){
let[t,e,s]=["",Ae,0n],n;for(let r;r=i.next();)r===1?t=i.text():r===2?e=i.bytes():r===3?s=i.uint64():r===4&&(n=new Date(i.
uint()));return new L(t,e,s,n)}function ms(i){let t,{version:e,leader:s}=v(i,n=>{n===3&&(t=i.message(Tt))});return{version:e,
leader:s,item:t}}function ws(i){let t=[],e,{version:s,leader:n}=v(i,r=>{r===3?t.push(i.message(Tt)):r===4&&(e=i.text())});
return{version:s,leader:n,items:t,next:e}}function ys(i){let t=0,{version:e,leader:s}=v(i,n=>{n===3&&(t=i.uint())});return{
version:e,leader:s,count:t}}function Rt(i){let t=[],e,{version:s,leader:n}=v(i,r=>{r===3?e=i.uint():r===4&&t.push(i.message(
Ss))});return e===void 0?{applied:!0,version:s,leader:n,results:t}:{applied:!1,version:s,leader:n,failedCondition:e}}function Ss(i){
let t;for(let e;e=i.next();)e===1?t=i.bool():e===2?t=i.sint64():e===3?t=i.message(xs):e===4?t=i.message(Ms):e===5&&(t=i.
message(_s));return t}function xs(i){for(let t;t=i.next();)if(t===1)return i.message(Tt)}function Ms(i){let t={value:0n,
raised:!1};for(let e;e=i.next();)e===1?t.value=i.sint64():e===2&&(t.raised=i.bool());return t}function _s(i){let t={count:0,
more:!1};for(let e;e=i.next();)e===1?t.count=i.uint():e===2&&(t.more=i.bool());return t}function Es(i){let t,e,{leader:s}=v(
i,n=>{n===3?t=i.message(Rt):n===4&&(e=i.message(At))});return{leader:s,written:t,rejected:e}}function ks(i){let t=[],{version:e,
leader:s}=v(i,n=>{n===3&&t.push(i.message(bs))});return{through:e,leader:s,changes:t}}function bs(i){let t=[],e=0n;for(let s;s=
i.next();)s===1?e=i.uint64():s===2&&t.push(i.message(vs));return{version:e,edits:t.map(s=>s(e))}}function vs(i){let[t,e,
s,n]=[0,"",Ae,!1],r;for(let o;o=i.next();)o===1?t=i.uint():o===2?e=i.text():o===3?s=i.bytes():o===4?n=i.bool():o===5&&(r=
new Date(i.uint()));if(t===1)return()=>({kind:"deleted",key:e,expired:n});if(t===2)return()=>({kind:"partition_deleted",
expired:n});if(t!==0)throw new RangeError(`an edit is of the unknown kind ${t}`);return o=>({kind:"put",key:e,item:new L(
e,s,o,r)})}function As(i){let[t,e,s]=["","",0],n,{version:r,leader:o=0}=v(i,a=>{a===3?t=i.text():a===4?e=i.text():a===5?
s=i.uint():a===10&&(n=i.text())});return{version:r,leader:o,site:t,zone:e,bytes:s,pinned:n}}function Ts(i){let[t,e]=["",
0],s;for(let n;n=i.next();)n===1?t=i.text():n===2?e=i.uint():n===3&&(s=i.message(Rt));if(!s?.applied)throw new RangeError(
"a new partition comes without its first write");return{...s,name:t,endsAt:new Date(e)}}var et=class{#t=[];#e=[];push(t){this.#t.push(t)}shift(){return this.#e.length===0&&([this.#e,this.#t]=[this.#t.reverse(),
this.#e]),this.#e.pop()}},st=class{#t;#e=new Map;#s=new et;#i=0;constructor(t){this.#t=t}get size(){return this.#i}push(t){
let e=this.#t(t);this.#e.get(e)?.add(t)||(this.#e.set(e,new Set([t])),this.#s.push(e)),this.#i++}shift(){for(let t;(t=this.#s.
shift())!==void 0;){let e=this.#e.get(t),[s]=e;if(e.size>1?this.#s.push(t):this.#e.delete(t),s!==void 0)return e.delete(
s),this.#i--,s}}delete(t){!this.#e.get(this.#t(t))?.delete(t)||--this.#i>0||(this.#e.clear(),this.#s=new et)}leading(t){
let e=[];for(let s of this.#e.values())for(let n of s){if(!t(n))break;e.push(n)}return e}},it=class{#t=new Map;#e=new Map;#s;constructor(t){
this.#s=Math.floor(t)}set(t,e){this.clear(t);let s=Math.max(Math.ceil(e),this.#s);this.#t.set(t,s),this.#e.get(s)?.add(t)||
this.#e.set(s,new Set([t]))}clear(t){let e=this.#t.get(t);if(e===void 0)return;this.#t.delete(t);let s=this.#e.get(e);s.
delete(t),s.size===0&&this.#e.delete(e)}takeDue(t){let e=[],s=n=>this.#e.get(n)?.forEach(r=>e.push(r));if(t-this.#s<1e3)
for(let n=this.#s;n<=t;n++)s(n);else for(let n of this.#e.keys())n<=t&&s(n);this.#s=Math.floor(t)+1;for(let n of e)this.
clear(n);return e}};var Rs=65536,Is=262144,Cs=20,Re={callLimit:0,maxWaitMs:0,avoid:!1,slow:!1},w={Good:0,Slow:1,Avoided:2,Unreachable:3},nt=class{node;keepalive;#t;#e;#s=new q;#i=new st(
t=>t.route.name);#n=new Set;#r=0;#o=Re;#a=0;#h=0;#c=-1/0;constructor(t,e,s,n){this.node=t,this.keepalive=s,this.#t=e,this.#e=
n}get standing(){return this.#o===Re||this.keepalive.suspicion>=y.Silent?w.Unreachable:this.#o.avoid?w.Avoided:this.#o.slow?
w.Slow:w.Good}get isStalled(){return this.keepalive.suspicion!==y.None}get isInExcess(){return this.#o.maxWaitMs>0}get hasRoom(){
return this.#i.size===0&&this.#d}get isIdle(){return this.#n.size===0&&this.#i.size===0}get awaited(){return[...this.#n]}get held(){
return this.#i.leading(()=>!0)}advise(t){this.#o=t}onHeard(t,e){this.keepalive.onHeard(t,e,this.#f),this.sendHeld(t)}pingIfDue(t){
let e=this.keepalive.takePing(t);return e&&xe(this.#p(0)),e}noteNewCall(){this.#h++}offer(t,e){if(this.hasRoom)return this.#u(
t,e);e.place="held",e.node=this.node,this.#i.push(e),this.#e.set(e,e.cutoff),this.keepalive.onSent(t,0,"calls")}sendHeld(t){
for(;this.#i.size>0&&this.#d;)this.#u(t,this.#i.shift())}findExcess(t){return!this.isInExcess||t<this.#c?[]:(this.#c=t+Cs,
this.#i.leading(e=>t-e.waitingSince>this.#o.maxWaitMs))}forget(t){t.place==="held"?this.#i.delete(t):this.#n.delete(t)&&
t.kind==="watch"&&this.#r--}close(){this.#s.clear()}get#d(){let t=this.standing<=w.Slow,e=this.#a<this.#o.callLimit;return t&&
e&&this.#t.bufferedAmount<Is}get#f(){return this.#n.size>this.#r||this.#i.size>0?"calls":this.#r>0||this.#o.avoid||this.#o.
slow?"watches":"nothing"}#u(t,e){let s=e.beginAttempt(t,this.node,this.keepalive.roundTripMs);Se(this.#p(s.request.length),
s),this.#a++,this.#n.add(e),e.kind==="watch"&&this.#r++,this.keepalive.onSent(t,s.request.length,this.#f),this.#e.set(e,
e.overdueAt(t+this.keepalive.uploadMs))}#p(t){return this.#s.length+t>Rs&&this.#m(),this.#s.length===0&&queueMicrotask(()=>this.#m()),
this.#s}#m(){this.#s.length>0&&this.#t.send(Me(this.#s,this.#h).take())}};var R=2,Ls=3,Ns=3e3,qs=20,Os=500,Ps=100,Ie=3,Ct=i=>i.stream?.standing??w.Unreachable,It=i=>Ct(i)<=w.Slow,rt=class{#t;#e;#s=new Map;#i=[];#n=R;#r=[];#o=0;#a;constructor(t,e){
this.#t=t,this.#e=e}setTopology(t,e,s){let n=this.#s,r=h=>n.get(h.id)?.node.url===h.url,o=$s(e,s,h=>r(h)?-1:this.#t.random());
this.#s=new Map,this.#i=o.map(({nodes:h,roundTripMs:c},d)=>({links:h.map(u=>{let p=r(u)?n.get(u.id):{node:u,tier:d,since:t,
failures:0};return p.tier=d,this.#s.set(u.id,p),p}),roundTripMs:c})),this.#h(Math.min(this.#n,o.length)),this.#o=t;let a=new Set(
this.#r);return[...n.values()].flatMap(h=>a.has(h)?[]:this.#u(t,h))}closeAll(t){return this.#h(R),this.#o=t,this.#a=void 0,
[...this.#s.values()].flatMap(e=>this.#u(t,e))}close(t,e,s){let n=this.#s.get(e),{failures:r}=n,[o]=this.#u(t,n),a=Math.
min(qs*2**r,Os);n.since=t+b(this.#t,a),n.failures=r+1,this.#e.onClosed(o,s)}stream(t){return this.#s.get(t)?.stream}get streams(){
return this.#r.map(t=>t.stream).filter(t=>t!==void 0)}get bestStanding(){return Math.min(w.Unreachable,...this.#r.map(Ct))}get isSettled(){
let t=this.#r;return t.some(It)&&!t.some(e=>e.socket&&!e.stream)}get siteLeader(){return this.#a}noteLeader(t){this.#s.get(
t)?.tier===0&&(this.#a=t)}isZoneStarved(t){let e=this.#r.filter(s=>s.tier<R);return 2*e.filter(s=>s.stream?.keepalive.isStarved(
t)).length>e.length}choose(t,e,s,n){let r=s===void 0?void 0:this.#s.get(s)?.node.site,o,a=1/0,h=d=>{if(!It(d)||n?.(d.stream)===
!1)return!1;let f=(d.node.id===s?8:0)+(d.tier>=R?4:0)+(Ct(d)===w.Slow?2:0)+(d.node.site===r?1:0);return f<a&&(o=d.stream,
a=f),f===0},c=e===void 0?void 0:this.#s.get(e);if(c&&c.tier<R&&h(c))return o;for(let{links:d}of this.#i.slice(0,this.#n))
if(d.some((f,u)=>h(d[(t+u)%d.length])))break;return o}maintain(t,e){this.#c(t);for(let s of this.#r)if(!s.socket)t>=s.since&&
this.#d(t,s);else if(!s.stream){if(s.since=Math.min(t,s.since+e),t-s.since<Ns)continue;this.close(t,s.node.id,g("unreach\
able",`${s.node.url} did not answer`))}}#h(t){this.#n=t,this.#r=this.#i.slice(0,t).flatMap(e=>e.links)}#c(t){let e=this.#i[this.#n-
1],s=this.#i.findIndex(n=>n.links.some(It));if(s<0){let n=Ps+Ie*e.roundTripMs,r=this.#r.every(o=>o.failures>0);this.#n<this.#i.
length&&(r||t-this.#o>=n)&&(this.#h(this.#n+1),this.#o=t)}else if(this.#n>Math.max(R,s+1)&&e.links.every(n=>n.stream?.isIdle??
!0)){for(let n of e.links)this.#u(t,n);this.#h(this.#n-1)}}#d(t,e){let{id:s,url:n}=e.node,r=d=>this.close(this.#t.now(),
s,d),o=d=>r(g("unreachable",`${n}: ${d}`)),a=d=>(...f)=>{e.socket===c&&d(...f)},h=d=>{let f;try{f=Te(d)}catch(u){return o(
u)}if(f.error)return r(f.error);this.#e.onHeard(e.stream??=this.#f(e,c),f)},c;try{c=this.#t.open(`${n.replace(/^http/,"w\
s")}/v1/stream`,"edgeward.v1",{onOpen:a(()=>c.send(this.#e.hello())),onBytes:a(()=>e.stream&&this.#e.onHeard(e.stream)),
onMessage:a(h),onClose:a(o)})}catch(d){return o(d)}e.socket=c,e.since=t}#f(t,e){let s=this.#t.now(),n=(s-t.since)/(2*Ie),
r=new tt(s,Math.max(this.#i[t.tier].roundTripMs,n));return t.failures=0,new nt(t.node.id,e,r,this.#e.timers)}#u(t,e){let{
socket:s,stream:n}=e;return Object.assign(e,{socket:void 0,stream:void 0,since:t,failures:0}),n?.close(),s?.close(),n?[n]:
[]}};function $s(i,t,e){let s=i.zones.find(a=>a.sites.includes(t));if(!s)throw new l(E("no_such_site",`there is no site \
named "${t}"`));let n=i.zones.map(({name:a},h)=>({nodes:[...i.nodes.values()].filter(c=>c.zone===a),roundTripMs:s.roundTripsMs[h]??
0})),[r]=n.splice(i.zones.indexOf(s),1),o=n.map(({nodes:a,roundTripMs:h})=>({nodes:a.map(d=>({node:d,lot:e(d)})).sort((d,f)=>d.
lot-f.lot).slice(0,Ls).map(({node:d})=>d),roundTripMs:h}));return[{...r,nodes:r.nodes.filter(a=>a.site===t)},{...r,nodes:r.
nodes.filter(a=>a.site!==t)},...o.sort((a,h)=>a.roundTripMs-h.roundTripMs)]}var ot=class{#t;#e;#s;#i=0;#n=0;#r;constructor(t,e){this.#t=t,this.#e=e,this.#o(t.now(),2)}get isStopped(){return!this.#s}hold(t){
this.#n++,this.#i>t+2&&this.#o(t,2)}release(){this.#n--}stop(){this.#s?.(),this.#s=void 0}#o(t,e){this.#s?.(),this.#i=t+
e,this.#s=this.#t.setTimer(e,this.#a)}#a=()=>{let t=this.#t.now(),e=Math.max(0,t-this.#i-3);this.#r??=t+Math.min(e,250);
let s=t>=this.#r;s&&(this.#r=void 0),this.#o(t,this.#n>0?2:50),this.#e(t,e,s)}};var Ce=100,Us=1<<18,Le=E("closed","the client is closed"),at=class{stats={calls:0,retries:0,hedges:0,overloads:0,silences:0};#t;#e;#s;#i;#n;#r;#o=new Map;#a=new Set;#h=new Map;#c;#d=g(
"unreachable","no node is serving");#f={version:0,node:-1};constructor(t,e,s,n){let r=t.now();this.#t=t,this.#c=s,this.#e=
n,this.#i=new it(r),this.#r=new Q(r),this.#s=new rt(t,{timers:this.#i,hello:()=>ye(this.#c.token,this.#c.site),onHeard:(o,a)=>this.#k(
o,a),onClosed:(o,a)=>this.#T(o,a)}),this.#s.setTopology(r,e,s.site),this.#n=new ot(t,(...o)=>this.#u(...o)),this.#s.maintain(
r,0)}get identity(){return this.#c}get isSettled(){return this.#s.isSettled}get newestCatalog(){return this.#f}get nearestNode(){
return this.#s.choose(this.stats.calls,void 0,void 0)?.node}start(t){let e=this.#t.now(),s=new H(e,++this.stats.calls,t);
return this.#n.isStopped?s.fail(Le):this.#o.size>=this.#e?s.fail(g("overloaded","this client has too many calls under wa\
y")):(this.#o.set(s.serial,s),s.kind!=="watch"&&this.#n.hold(e),this.#p(e,s)?.noteNewCall()),s}abandon(t,e){t.place!=="e\
nded"&&this.#l(t).abandon(e)}noteLeader(t,e){this.#h.size>=Us&&this.#h.clear(),this.#h.set(t.name,e),this.#s.noteLeader(
e)}setTopology(t){let e=this.#t.now();this.#y(e,this.#s.setTopology(e,t,this.#c.site))}setIdentity(t,e){if(this.#n.isStopped)
return;let s=this.#t.now(),n=this.#s.setTopology(s,e,t.site);this.#c=t,this.#y(s,[...n,...this.#s.closeAll(s)]),this.#s.
maintain(s,0)}close(){this.#n.stop();for(let t of this.#o.values())this.abandon(t,Le);this.#s.closeAll(this.#t.now())}#u(t,e,s){
if(this.#r.onTick(t),s)for(let r of this.#i.takeDue(t))this.#E(t,r);let n=this.#s.isZoneStarved(t);for(let r of this.#s.
streams)this.#A(t,r,e,n);this.#s.maintain(t,e)}#p(t,e){let s=this.#h.get(e.route.name)??this.#s.siteLeader,n=this.#s.choose(
e.route.hash,s,e.leaving);if(!n){e.place="parked",this.#a.add(e),this.#i.set(e,e.cutoff);return}return n.isStalled&&n.hasRoom&&
(n=this.#S(t,e,n.node,"stallHedge")??n),n.offer(t,e),n}#m(t){let e=[...this.#a,...this.#s.streams.flatMap(n=>n.held)];e.
sort((n,r)=>n.waitingSince-r.waitingSince);let s=e.filter(n=>t<n.cutoff);for(let n of e)t<n.cutoff?this.#g(n):this.#w(n);
for(let n of s)this.#p(t,n)}#S(t,e,s,n){if(!e.mayHedge(t))return;let r=c=>!c.isStalled&&c.hasRoom,{hash:o,name:a}=e.route,
h=this.#s.choose(o,this.#h.get(a),s,r);if(!(!h||h.node===s||!this.#r.spend(n)))return this.stats.hedges++,h}#x(t,e,s){let n=this.#S(
t,e,e.node,s);return n?(this.#g(e),e.waitingSince=t,n.offer(t,e),!0):!1}#M(t,e){let s=e.retryNeed;t>=e.cutoff?this.#w(e):
!s||this.#r.spend(s)?(this.stats.retries++,e.wasRetried=s!==void 0,e.waitingSince=t,this.#p(t,e)):this.#i.set(e,Math.min(
t+b(this.#t,Ce),e.cutoff))}#w(t){t.place==="held"?(this.stats.overloads++,this.#l(t).fail(gt(t.node))):t.place==="parked"&&
this.#s.bestStanding===w.Avoided?this.#l(t).fail(g("not_serving","every node has asked to be avoided")):t.hasError?this.#l(
t).fail(this.#d):(this.#g(t),this.#i.set(t,t.deadline))}#E(t,e){if(e.place==="held"||e.place==="parked")return this.#w(e);
if(t>=e.deadline){let s=g("timed_out",`no answer came from n${e.node} in time`),n=e.place==="sent"?s:this.#d;this.#l(e).
fail(n)}else if(e.place==="resting")this.#M(t,e);else if(!this.#x(t,e,"overdueHedge")){let s=t+b(this.#t,Ce);this.#i.set(
e,e.mayHedge(s)?s:e.deadline)}}#k(t,e){let s=this.#t.now(),{standing:n}=t;if(e){t.advise(e.advice),e.catalogVersion>this.#f.
version&&(this.#f={version:e.catalogVersion,node:t.node});for(let r of e.replies)this.#b(s,t,r)}t.onHeard(s,e?.pong??!1),
t.standing!==n&&this.#m(s)}#b(t,e,s){let n=this.#o.get(Yt(s.tag));if(!n)return;let r=n.onReply(t,e.node,s),o=(s.response??
s.error)?.leader;if(o!==void 0&&this.noteLeader(n.route,o),s.response)return this.#r.onSuccess(r&&n.wasRetried),this.#l(
n).succeed(s.response);let a=s.error??{reason:"unspecified",fate:"unknown",message:"no response"};n.onError(a),r&&this.#v(
t,n,e,a)}#v(t,e,s,n){this.#g(e);let r=n.reason==="overloaded",o=n.fate==="refused"||n.reason==="request_id_expired"||n.reason===
"request_id_from_future"||r&&s.isInExcess;r&&(this.stats.overloads++,e.leaving=void 0);let a=t+(n.retryAfterMs??0)+b(this.#t,
e.backoffMs);o||a>=e.cutoff?this.#w(e):this.#i.set(e,a)}#A(t,e,s,n){e.sendHeld(t);let{hasRoom:r,keepalive:o,node:a}=e;for(let c of e.
findExcess(t))this.#w(c);if(e.pingIfDue(t))return;let h=o.judge(t,s,n);if(h===y.Stalled){if(r)for(let c of e.awaited)this.#x(
t,c,"stallHedge")}else if(h!==void 0){if(this.#d=g("unreachable",`n${a} went silent`),h===y.Dead)return this.#s.close(t,
a,this.#d);this.stats.silences++,this.#_(t,e.awaited)}}#T(t,e){if(this.#d=e,this.#y(this.#t.now(),t?[t]:[]),e.fate==="re\
fused"&&this.#s.bestStanding>w.Slow)for(let s of this.#a)this.#l(s).fail(e)}#y(t,e){if(e.length!==0){for(let s of e.flatMap(
n=>n.held))s.place="parked",this.#a.add(s);this.#_(t,e.flatMap(s=>s.awaited))}}#_(t,e){for(let s of e)this.#g(s);for(let s of e)
this.#M(t,s);this.#m(t)}#g(t){t.place==="parked"?this.#a.delete(t):t.place!=="resting"&&this.#s.stream(t.node)?.forget(t),
t.place==="sent"&&(t.leaving=t.node),t.place="resting"}#l(t){return this.#g(t),this.#i.clear(t),this.#o.delete(t.serial),
t.kind!=="watch"&&this.#n.release(),t}};var I=Array.from({length:256},(i,t)=>t.toString(16).padStart(2,"0")),Bs=10,ht=new Uint8Array(256*Bs),Lt=ht.length;function Ne(i){
Lt===ht.length&&(crypto.getRandomValues(ht),Lt=0);let t=()=>ht[Lt++],e=()=>I[t()]+I[t()],s=Math.floor(i).toString(16).padStart(
12,"0"),n=I[112|t()&15]+I[t()],r=I[128|t()&63]+I[t()];return`${s.slice(0,8)}-${s.slice(8)}-${n}-${r}-${e()}${e()}${e()}`}var Ds=200;async function Nt(i,t){let{urls:e,signal:s,timeoutMs:n}=t,r=new AbortController,o=g("unreachable",`none of th\
ese answered: ${e.join(", ")}`),a,h=()=>r.abort(),c=i.setTimer(n,h);s?.addEventListener("abort",h),s?.aborted&&h();let d=new Set,
f=async u=>{d.add(u);try{let p=await i.get(`${u}/v1/get-topology`,t.token,r.signal);a??=Hs(JSON.parse(p),t),h()}catch(p){
if(r.signal.aborted)return;o=p instanceof l?p:{...g("unreachable",`${u}: ${p}`),cause:p},o.fate==="refused"&&h()}d.delete(
u)};for(let u=0;!r.signal.aborted;u++){let p=e[u%e.length],k=T(i,Ds,r.signal),Fe=d.has(p)?k:f(p);await(u+1<e.length?Promise.
race([Fe,k]):k)}if(c(),s?.removeEventListener("abort",h),a)return a;throw new l(s?.aborted?C(s):o)}function Hs(i,{urlOf:t}){
if(i.error){let{reason:a="unspecified",fate:h,message:c=""}=i.error;throw new l({reason:a,message:c,fate:h==="refused"?h:
"retry"})}let e=new Map;for(let a of i.zones)for(let h of a.sites)for(let{id:c=0,client_address:d,public_url:f}of h.nodes??
[]){let u=t(d,f||void 0);e.set(c,{id:c,url:u,site:h.name,zone:a.name})}let s=i.zones.map(({name:a,sites:h,round_trips_ms:c=[]})=>({
name:a,sites:h.map(d=>d.name),roundTripsMs:c})),{cluster:n="",catalog_version:r=0,node:o=0}=i;return{topology:{cluster:n,
catalogVersion:r,zones:s,nodes:e},site:e.get(o)?.site??""}}var zs=5e3,Fs=2e5,js=250,Ys=500,qe=10,ct=class i{dispatcher;timeoutMs;#t;#e;#s;#i=new AbortController;#n=new WeakMap;#r;static async open(t,e,s){
let{addresses:n,token:r,signal:o,timeoutMs:a=zs}=e;if(n.length===0)throw new TypeError("give the address of at least one\
 node");let c={urls:n.map(k=>new URL(k.includes("://")?k:`https://${k}`).origin),token:r,timeoutMs:a,signal:o,urlOf:s},{
topology:d,site:f}=await Nt(t,c),u=new i(t,c,d,{...e,site:e.site??f}),p=t.now()+js;for(;!u.dispatcher.isSettled&&t.now()<
p;)await T(t,1);return u}constructor(t,e,s,{token:n,site:r,maxCalls:o=Fs,now:a=Date.now}){this.dispatcher=new at(t,s,{token:n,
site:r},o),this.timeoutMs=e.timeoutMs,this.#t=t,this.#e={...e,signal:this.#i.signal},this.#s=a,this.#r=s,this.#h()}get topology(){
return this.#r}newRequestId(){return Ne(this.#s())}call(t,e,s,{signal:n,timeoutMs:r=this.timeoutMs,onTrace:o}={},a){return new Promise(
(h,c)=>{if(!(r>0&&r<1/0))throw new RangeError("timeoutMs is not a time");if(n?.aborted)throw new l(C(n));let d={kind:t,route:e,
request:s,requestId:a,timeoutMs:r,onTrace:o,resolve:h,reject:c};n?this.#o(d,n):this.dispatcher.start(d)})}pause(t,e){return T(
this.#t,b(this.#t,t),e)}close(){this.#i.abort(),this.dispatcher.close()}#o(t,e){let s=this.#n.get(e)??this.#a(e),n=()=>this.
dispatcher.abandon(r,C(e));s.add(n);let r=this.dispatcher.start({...t,resolve(o){s.delete(n),t.resolve(o)},reject(o){s.delete(
n),t.reject(o)}})}#a(t){let e=new Set;return t.addEventListener("abort",()=>e.forEach(s=>s()),{once:!0}),this.#n.set(t,e),
e}async#h(){let{signal:t}=this.#i;for(let e=0;!t.aborted;){await T(this.#t,Ys,t);let{newestCatalog:s,nearestNode:n,identity:r}=this.
dispatcher;e=n===void 0?e+1:0;let o=e%qe===qe-1;if(s.version<=this.#r.catalogVersion&&!o)continue;let h=[...[s.node,n??-1].
map(c=>this.#r.nodes.get(c)).flatMap(c=>c?.url??[]),...this.#e.urls];try{let c={...this.#e,urls:h,token:r.token},{topology:d}=await Nt(
this.#t,c);if(t.aborted||d.catalogVersion<=this.#r.catalogVersion)continue;this.dispatcher.setTopology(d),this.#r=d}catch(c){
if(!(c instanceof l))throw c}}}};var Vs={...be,async get(i,t,e){let s={authorization:`Bearer ${t}`};return(await fetch(i,{headers:s,signal:e,cache:"no-st\
ore"})).text()},open(i,t,{onOpen:e,onMessage:s,onClose:n}){let r=new WebSocket(i,t),o=". Is the node up, and this page's\
 origin in its --allow-origin?";return r.binaryType="arraybuffer",r.onopen=()=>{o="",e()},r.onmessage=({data:a})=>s(new Uint8Array(
a)),r.onclose=({code:a})=>n(`the socket closed with code ${a}${o}`),r}};async function Oe(i){let t=(e,s)=>s??`https://${e}`;
return new J(await ct.open(Vs,i,t))}var S=i=>document.getElementById(i),Gs=i=>new Promise(t=>setTimeout(t,i)),Pe=(i,t)=>Math.hypot(i.x-t.x,(i.y-t.y)/2),Ot=i=>JSON.
parse(i.text),Pt=i=>{S("trouble").textContent=i.message};addEventListener("unhandledrejection",({reason:i})=>Pt(i));addEventListener(
"error",({error:i})=>Pt(i));async function $e(i){let t={authorization:`Bearer ${location.hash.split("=")[1]}`},e=await(await fetch(
i,{method:"POST",headers:t})).json();if(e.error)throw new Error(e.error.message);return e}var{name:$,token:Xs,addresses:Ks}=await $e(
"/game/join"),lt=await Oe({addresses:Ks,token:Xs,site:"paris"}),Ue=lt.partition("local","game/world"),Be=i=>lt.partition(
"local",`game/player/${i}`),$t=Be($),De=[...document.querySelectorAll("section")],M={x:5,y:20+Math.random()*60},dt={...M},
qt=new Map,ft=[],ut,He=(i,t)=>$t.put(`input/${i}`,t);function Ws(){let i=Math.min(1,.9/Pe(M,dt));M.x+=(dt.x-M.x)*i,M.y+=
(dt.y-M.y)*i,Ut($,"player me",M).textContent=$,lt.setSite(De[Math.min(2,Math.floor(M.x/100*3))].dataset.site)}async function Zs(){
let i=performance.now();({leader:ut}=await $t.put("input/position",JSON.stringify(M),{ttlMs:1e4}));let t=lt.topology.nodes.
get(ut??-1);S("latency").textContent=`${(performance.now()-i).toFixed(0)} ms`,S("leader").textContent=`n${ut} in ${t?.site}`,
S("trouble").textContent="";for(let e of De)e.classList.toggle("leads",t?.zone.endsWith(e.dataset.site)===!0);for(let e of qt.
values())Pe(M,Ot(e))<2&&await He(e.key,$)}async function Js(){for await(let{items:i}of Ue.mirror({prefix:"lantern/"})){for(let t of qt.
keys())i.has(t)||ze(t);for(let[t,e]of i)Ut(t,"lantern",Ot(e));qt=i}}async function Qs(){for await(let{items:i}of $t.mirror(
{prefix:"lantern/"}))ft=[...i.keys()],S("lanterns").textContent=String(ft.length)}async function ti(){let i=new Set([$]);
for await(let{items:t}of Ue.mirror({prefix:"player/"}))for(let e of t.keys()){let s=e.slice(7);i.has(s)||(i.add(s),ei(s).
finally(()=>i.delete(s)))}}async function ei(i){for await(let{items:t}of Be(i).mirror({prefix:"input/position"})){let e=t.
get("input/position");if(!e)return ze(i);let s=Ut(i,"player",Ot(e));s.textContent=i,s.onclick=n=>{n.stopPropagation(),ft[0]&&
He(ft[0],i)}}}function Ut(i,t,{x:e,y:s}){let n=S(i)??S("map").appendChild(document.createElement("div"));return Object.assign(
n.style,{left:`${e}%`,top:`${s}%`}),Object.assign(n,{id:i,className:t})}function ze(i){document.getElementById(i)?.remove()}
S("map").onclick=({clientX:i,clientY:t})=>{let{left:e,top:s,width:n,height:r}=S("map").getBoundingClientRect();dt={x:(i-
e)/n*100,y:(t-s)/r*100}};S("kill").onclick=()=>$e(`/demo/kill/node/${ut}`);S("again").setAttribute("href",location.href);
setInterval(Ws,30);for(let i of[Js,Qs,ti])i();for(;;)await Promise.all([Zs().catch(Pt),Gs(100)]);
